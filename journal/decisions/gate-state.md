# Gates act on state

**Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).**

At `21dd1e9` a newcomer who followed [the documents](../../docs/alerts.md) could be told that all was well in a flood, in nine ways. Two had come in with the
mends for the ways before those, so we changed the design.

| What happened | The cause |
|---|---|
| A siren heard *fresh* and missed the alert, in 5 trials of 11 in which the broker restarted. A retained *fresh* outlived its follower | The answer was in two messages, and neither expired |
| One stolen key kept a gate stale for 30 s | *Fresh* had to wait for everything else to go out |
| A tidal ford flooded 58 times and gave 9 alerts | Damping changed the truth in order to save traffic |
| A gauge that rose 1 m every 15 min 16 s never had a fast rise | A window that held one reading said 0, and not *unknown* |
| `verify --rules` passed a receipt as if it were an alert | It was the documented check for a gate, and could never have been one: a true all-clear stays true |
| Swapped names in a roster made a rule watch another river | Signatures cover ids, and rules used names |
| A follower at 512 kbit/s downloaded 26 MB and passed on nothing | It gave a node 1 s for a page that took 6 |
| The page left old readings out of "Highest" | It assumed that every gauge reports every 2 s |

## One message

The follower now repeats one message that is the whole answer, and that expires. These options were weighed by argument.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a message expire? | By the wall clock, and on the same machine by the time since boot too | The wall clock alone: a board with no battery restarts at the time of its last file, when that file was still good. A nonce from each gate needs no clocks, but cannot be a file |
| Is it retained? | No: a gate waits a second for the next | Retained with an expiry: a careless receiver would still read it |
| Who may publish it? | Whoever has the follower's secret | The broker's access lists: gauges publish there too, and a mistake is silent. A signature would keep one gate from fooling another, at the price of a third kind of key |
| What does the exit code say? | 0 for *clear* alone | 0 for "it worked": then a crash or a typing error must be told from an answer |
| How does a rule name a gauge? | Name and id | Names under the network's hash: no gauge could be renamed. Keys: the example could not be shipped |

## Rules that may not know

A gauge is high, low or in doubt. A rule is clear only if it would be so with every doubtful gauge high. That one idea covers a follower that starts late,
a silent gauge, a gap, and a window that has not filled. It needs `silent_after`, since the log cannot show that a gauge has stopped. We did not learn that time
from a gauge's own pace, because gauges report faster in a flood, and send backlogs in bursts.

A window now starts between two readings, by a straight line. That also mends a fault that nobody had reported: an hour's rain from a gauge
that reports every 15 minutes had been the sum of five readings. `crates/rules/tests/rivers.rs` compares the two on 96 valleys of four rivers, after each of 768,000 readings.

**A wrong guess.** The first version took a gauge's age from its last reading. A logger that sent its history again during a flood then gave *clear*, once the
history came within `silent_after` of the present. A reading that is dated before another now leaves its gauge in doubt.

## Stolen keys

Without damping, a thief gets a change out of every reading. The state is sent ten times a second at most, so that costs nothing. Documents are rationed on their way out
instead. We had once refused that, because two followers would write different documents. They still agree on what each document says, and only a flapping gauge's differ in number.
A rate alone would not bound the disk (100 keys at one a minute write 700 MB a day), so old files make room. The allowance of 256 lets a follower that catches up write two months of tides.

Four nodes, Mosquitto, the follower and the thieves shared 4 cores, in a debug build, for one run each. Keys send runs of 64 for 20 s, and every reading crosses a threshold.
Thirteen true alerts are tipped meanwhile, twelve under the rule that is attacked. The table has the slowest, from the gauge's receipt to an MQTT subscriber.

| Thieves | Readings a second | To the state | To the document | Stale states | Files |
|---|--:|--:|--:|--:|--:|
| 1 | 1,300 | 96 ms | 96 ms | 0 of 192 | 269 |
| 100 | 11,700 | 161 ms | 172 ms | 0 of 168 | 1,185 so far, of 25,600 at most |
| 100, and the follower's first node is paused | 12,100 | 273 ms | 808 ms | 0 of 112 | 680 so far |

`cargo test -p tidewatch --test cli -- --ignored --nocapture how_soon` repeats it.

**A wrong guess.** We thought that fetching four documents' receipts at a time would leave room on a thin link. At 256 kbit/s, five keys that flapped five times a second
filled it with receipts, and the gate said *unknown* in 5 to 12 of 65 answers, in three runs. A sender whose receipts came slowly now rests before the next. In two
such runs the view was then never stale, and about as many documents went out. The table is from before that change, which acts only when receipts take over 0.1 s.

## Thin links

A stream's pages hold up to 2,048 entries, and what a node has sent cannot be called back. So each change of node threw a page away, and left it in the way of the witnesses' answers.

| Option | Why not |
|---|---|
| Count arriving bytes as progress | A liar could drip them for ever |
| A longer time for each node | It was doubling already. Abandoned pages filled the link faster |
| A small HTTP/2 window | It caps a fast link with a long round trip too |
| Always ask page by page | Every alert would be up to 0.2 s later, and every follower would poll |

A follower that is behind, or has seen a lag, now asks for one page at a time, sized by the last one's time, and changes node only between pages. Challenges
slow down when their answers do. These are single runs, on four nodes unless it says otherwise, through `tc tbf` with a queue of 0.4 s:

| Link | Backlog | New readings a second | Fresh after |
|---|--:|--:|--:|
| 512 kbit/s | 6,000 | 0 | 18 s; never at `21dd1e9` |
| 512 kbit/s | 3,000 | 200, which is 78% of the link | 19 s, and stale twice more for under a second |
| 512 kbit/s | 4,000 at once, while streaming | 50 | 14 s stale |
| 256 kbit/s, with a queue of 5 s | 3,000 | 20 | 24 s |
| 256 kbit/s, to 31 nodes | 2,000 | 20 | about 40 s |
| 64 kbit/s | 500 | 0 | 31 s: half of each small page is its proof |

## A stranger's trial

A model that had read nothing else wired a gate from the document, with four nodes, Mosquitto and a file for a pin. It worked at the first try.
Then it tried to get *clear* out of it during a flood.

Crashes and replays gave none. In eight floods on 46,000 entries there were 326 random steps: killing, pausing and healing nodes, the broker and the follower; old bookmarks and other
`--from`; old, retained and forged states, and those of a follower with other rules and its own secret. From 5 s into a flood, none of 3,265 answers was *clear*. The latest came
after 3.3 s, and after 2.8 s on links of 16 to 512 kbit/s. Floods dated a day ahead or behind gave *alert*. These did give a false *clear*, and each now has a test in `cli/gates.rs`:

| How | The cause | The mend |
|---|---|---|
| A logger sent part of its history again, and went on with live readings. An hour's rain lost a cloudburst, and a `hold` of 10 minutes took none | The old readings refilled the window, and the step over the flood was shorter than `silent_after` | A gauge that skips the newest time it has given is in doubt until its window and hold have passed |
| The same, at a follower that began with `--from end` in the flood, as the service does | It had not seen the flood's reading, so older ones looked like news | A late follower believes no *low* that is dated before its start |
| A second follower with other rules was given the same `--state`. The first died as they raced for the draft file, and 60 answers of 60 were *clear* | Nothing claimed the file | A lock. The second waits 3 s, in case it is a replacement, and then stops |
| `tidewatch gate RULE … -h HOST`, as one types for Mosquitto's tools, pulsed the relay for ever | Help exits with 0 | It exits with 2 among other arguments, and the script wants the word too |

After the mends, the same attacks gave *unknown* or *alert*, and so did all 2,881 answers of eight more floods under random faults.

The first mend could have gone into the window, by keeping the time that it jumped back from. But that knows no clock, so a second replay or one wild date would have defeated it.
As it is, only the answer changes. The documents still depend on the log alone, and so an old low reading can still write an all-clear while the gate says *unknown*.

The document also sent the reader to buy an off-delay timer. Those stay on while their input does, and the script can die in the middle of a pulse. It made the secret readable by
everyone, and it opened with a promise whose three exceptions came two pages later. The generated rivers had checked the answers only; they now check the documents too.

## What is left

- A flood that silences its gauges while they are low is *clear* for `silent_after`.
- A gate on another machine depends on its clock, and on the follower's never having been ahead. The documents say how.
- Two followers that are given the same secret can speak for each other.
- No real relay was wired, and the service file was checked by `systemd-analyze verify` and not run.
