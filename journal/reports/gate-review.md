# A second attack on followers, alerts and commands

After the mends to [witnesses](../decisions/witnesses.md), [alerts](../decisions/flapping-and-forged-alerts.md), [answers](../decisions/whole-answers.md),
[the margin](../decisions/margin-and-rosters.md) and [the API](../decisions/sharing-the-api.md), a model that wrote none of them tried afresh to blind a follower,
to suppress or fake an alert, and to get a false word out of each command. The method was to read the code as an attacker, and then try
each idea on four real nodes. The machine was shared and busy, and each figure is from one run unless it says otherwise.

## What broke

Each has a test that failed before its mend.

| Attack | What happened | Mend |
|---|---|---|
| 1,500 idle connections, to a node that may open 1,024 files | Nobody else could connect. Then **the node stopped**, unable to create a file of its journal. Raising `connections` to the unit file's 8,192 leaves the same opening | It keeps 256 descriptors, and takes fewer connections if it must |
| One witness answers each challenge with 15 MB, and never ends | A follower held 421 MB after 20 challenges, enough to kill it on a gate's computer | 32 kB for an answer with one proof, and 2 MB for a page |
| A page with a long text in place of a number | The follower printed all 600 kB of it | Errors quote 200 characters |
| A node drips headers, `100 Continue` or trailers | Python's `follow` waited for as long as the node liked, and all its calls share that code | A timer cuts the connection |
| 100 stolen keys post full runs that are too far ahead, on 800 connections | Gauges' p99 was 1.3 to 2.1 s, in four runs. A sensor's places in the protocol's queue counted requests, not entries | They count entries: 0.19 to 0.26 s, in four runs |
| systemd is too busy to read its socket | The whole API hung behind one notice | Notices have a thread of their own |
| A gauge on MQTT whose syncs take 1 s | The broker hung up before any acknowledgement came, and sent the same messages again. Of 48 values, 10 were saved in a minute, as **21 readings**. A sum of rain would count them all. With syncs of 0.3 s all was well | The connection is served while the disk works: 48 readings |
| Two nodes with one URL in the roster | `status` called a stopped node healthy, and `audit` called its copy sound. Both exited with 0 | Such a roster is refused, and `status` checks who answers |
| An alert made from the second high reading of a flood | `verify` said that the rule gives this very alert. No follower had raised it, and it has an identifier of its own | It adds "unless its alert stood already" |
| The reader of `follow --json --rules` goes away | Alerts ended in silence, with exit code 0 | It says why, and exits with 1 |
| A key in the wrong place | `audit` printed it. `--report`, `--html` and `--record` overwrote its file. `--bookmark` advised removing it | None does |

For the false alert, we weighed checking it against the log, as other alerts are. That would end the one check that works offline,
and the reading in such an alert is true and is over the threshold. So `verify` now claims less.

With the change to the queue, one gauge's backlog of 30,000 drained in 5.5 and 5.9 s, against 5.5 s before.

### The test that failed on a busy machine

The `cli` tests had failed once, and the name was lost. We ran them nine times on one or two cores, 12 or 32 at once. The watchdog's test
failed twice, because it stops reading after three notices: if `status` then took over a second, the socket's queue was full and the API hung.
So the cause was in the node, as the table says. We cannot know that the first failure was this one.

Four more runs, with 32 at once on one or two cores and a compiler beside them, found the gauge's fault with MQTT. They also failed two tests that we left as they are:
`junk_and_forgeries_are_counted_and_leave_no_mark` allows no warning, and `a_gauge_killed_at_any_moment_never_signs_a_number_twice` allows no notice
that readings wait. A valley that is starved for 5 s gives both, truly.

**The new overlay and congestion controller fail two more on a starved core.** With 32 tests at once on one core, the tests of flapping keys and of hoarders
failed in five runs of five: in those that we read, runs of 64 readings were not saved within 30 to 90 s. Three of the five ran beside three runs of the
earlier protocol with the same mends, which passed both tests each time. (Others failed there, since the newer tests cannot read the older status.) We did not find the
mechanism. The flapping test passes alone beside eight busy loops, and on four cores with four at once every test passes.

## What held

- **Freshness.** We found no way for f liars to get a false *fresh*. A follower that was frozen while a flood came and the quorum went
  woke to say *stale* first, then raised the alert, and was fresh 1 s after the quorum returned.
- **Alerts.** No gauge can hide another's alert through damping or `agree`, by our reading.
- **Floods without keys.** We tried floods of `/v1/status`, `/metrics`, `/v1/sensors`, `/v1/fresh` and `/openapi.json`, rapid resets, pings,
  endless `CONTINUATION` frames and chunks of one byte, on 100 connections from one address and from 100. Fifty gauges with a new connection for each
  reading had a p99 of 36 ms at most, and none was refused. The node peaked at 113 MB.
- **Followers under those floods.** With five of them in turn on all four nodes from 100 addresses, 40 alerts and all-clears came within 409 ms of
  their receipts, and the view stayed fresh.
- **Secrets.** Six forms of a secret in 33 places leaked only as the table says, and where a key is given as a *name*, which is printed as asked.
- **Parameters.** Sixteen odd queries each got a true answer or an error.

## What is left

| Limit | Why it is left |
|---|---|
| The margin is too high for 3 s after a node fails. We saw it so for 2.5 to 3 s | No count of past votes can know sooner |
| A correct node that gets seals late counts as a witness | Above 24 nodes only, and it takes control of links as well as liars. `--witnesses` closes it |
| A source that is slow with receipts delays an alert by half a second for every 16 of them | The view goes stale after 2.5 s. Asking for all 128 at once would multiply the load of a flood of alerts |
| A gap's receipt passes as proof that a number is taken, though a reading may have been saved under it first. So a liar can have `submit --entry` call a saved reading refused, or a gauge sign it again. Found by reading | It takes an old copy of a reading that the gauge has since signed away, and no proof shows that a number had no earlier entry |
| `audit` and `sim --add` count a copy twice if it is given twice, and `audit` takes two spellings of one URL for two nodes | Each line is true of what was named |
| A swarm ignores `--html`, and a drill on several machines ignores `--report` | They write no file, and say nothing false |
| Rosters that differ only in addresses or gauges' names have one network | A node must be able to move. A wrong address is named in its status |

## Tests that were changed with the mends

| Test | As strict as before? |
|---|---|
| A restarted follower's alerts, now sorted | No: it had lost that an alert precedes its all-clear. Restored. The order between rules is no longer promised |
| `verify` with `--rules` | Stricter: exit code 0 now needs the whole alert derived again |
| A liar's receipt, counted by `saved` | Yes: still exactly one receipt |
| A seal under another epoch | Yes. No roster can have that epoch, so it checks the signature directly, and another test checks the refusal |
| The audit's `true-lists`, and the store's model of `recent` | Stricter: they also check gaps, `next` and `before` |
| The laggards' longest wait | Stricter than the first test, since some reading waits through the whole of any stall as it was then measured. It would pass a stall by the new measure, which read 1,571 ms |
| The limit on connections | No: it showed that two were closed, and not that at most eight stay. Restored |
| Deaf readers, waiting submissions, endless requests | Their budgets are gone. The crowds' tests demand a receipt under each, and bound the kernel's count of memory. That `/readyz` answers meanwhile is no longer checked |
| The sending policy's tests | Only added to |
| The shim's uplink, with `downlink_mbit=0` | Yes: that is the link that it had |
| The store's `begin_sync` and `begin_checkpoint` | Yes: with no runner they end before they return |
| Scenarios' limits | Only lowered |
| Planted bugs | Moved with the code, and eight added. We ran five of those that moved, and all were caught |
