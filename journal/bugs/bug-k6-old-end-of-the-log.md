# K6. `tail --once`, `submit`, a new spool and Python took an old end of the log for the newest

Status: fixed.

## How it showed

Of 48 correct nodes, 16 were cut off together with the reader, and the other 32 saved a reading. Half a minute later `tail --once` printed the old end, and exited with 0.
By reading, the others took an old last number in the same way. All could also be given an old end by the liar of [A1](bug-a1-late-seals.md), even on four nodes.

## The cause

They asked a sample that was sure to include one correct node. But a correct node can be cut off, and even one that signed the newest seal need not hold it.
A sensor's last number was also unsigned, so that whoever sat on the reader's link could play back an old one.

## The fix

They ask a quorum, and count a node only once its log covers all that it had voted to seal when it first answered. Every seal has a correct signer among those. `/v1/sensors/ID` now tells of the log's round and
the node's newest vote, and signs its answer with a nonce. Python does the same for `last_number`, and before `follow` calls a start past the end.

A gauge that has its spool still asks a sample, for 2 s at most. It has to start without a link anyway, and a number that is too low is corrected by the receipt of what holds it.
Four requests are under way at first, so that a quorum's answers do not all come too late on a thin link. Each quick answer adds a place, so that silent liars cannot fill them all, and each slow one takes one away again.
An answer is quick within 2 s, or within a quarter more than the median of those that were asked for with no place added, up to 6 s. So a link that is only long opens the window, and one that queues does not.
A place is also added whenever no answer has come for as long as the last one took, and at least 0.5 s. Python does the same.

## The test

In `blinding.rs`: `liars_and_nodes_that_are_behind_cannot_say_where_the_log_ends`, `the_end_of_the_log_covers_the_seals_that_liars_keep_to_themselves` and `answers_that_are_played_back_cannot_say_where_the_log_ends`.
Each failed with its part of the fix taken out. `test_liars.py` has four for Python. `late_seals.rs` runs `tail --once` against the real liar.
In `window.rs`, `liars_that_never_answer_do_not_hold_up_the_rest_on_a_long_link` was the expected failure, and `a_link_of_32_kbit_carries_every_answer_in_time` is the thin link.
In the first case, on 48 real nodes, `tail --once` now fails with "cannot learn where the log ends".

## Attempts to break it

Its author found the played-back answer, by reading. With 100 real nodes `submit` took 0.35 s, and so did `tail --once` with 33 of them dead.
The old programs work with new nodes. The new ones fail on old nodes, and say that those are older.

A second reader (a model) ran a gauge with a new spool behind a thin link to 100 real nodes. The first form of the fix awaited 128 answers at once, most came too late, and each new try began from nothing. Python did the same.
By reading, 128 silent liars could also hold all its places for 10 s at a time. Both were mended by a window of at least twelve places, in which an answer was quick only within 2 s, and which the tests of `window.rs` and `test_a_quorum_is_not_asked_all_at_once_…` fail without.

| Link, kbit/s | New spool at `01c2cc0` | First form | Twelve places | Python at `01c2cc0` | First form | Twelve places |
|--:|--:|--:|--:|--:|--:|--:|
| 256 | 1 s | 6 s | 5 s | 1 s | 5 s | 4 s |
| 128 | 3 s | 26 s | 11 s | 6 s | failed | 7 s |
| 64 | not in 60 s | not in 60 s | 28 s | not run | not run | 16 s |
| 32 | not in 60 s | not in 60 s | not in 90 s; 19 s with `--witnesses 16` | not run | not run | not run |

With 33 of the 100 paused, `submit` took 0.9 s. On five nodes out of seven, at 20% loss and under load, 20 runs of `submit` took at most 0.26 s, against 0.22 s at `01c2cc0`, and ten new spools each saved all 50 of their lines within 0.34 s.

The scripted nodes of `test_liars.py` skip the check of signatures, which leaves its older tests as strict. But nothing refused a false signature on the log's end, and a test now does.
The test of a false signature on a last number failed once in 25 runs, since it scripted ten nodes of eleven and matched the words of whichever failed last. It now scripts them all.

A third reader tried to hold a client with the window. On a virtual clock, with 333 liars among 1,000 nodes that answer late or never, a quorum took 1.2 s if correct nodes answer in 0.1 s, and up to 23 s if in 1.9 s.
At 2.1 s it took up to 392 s, since no place was ever added. Twelve silent nodes at the head of the order cost 10 s. Python was run against 100 scripted nodes, whose liars were silent, slow, or for ever owed a seal.
It answered with 67 correct nodes, and never with 66. By reading, the window only delays requests, and has no part in counting answers.

That reader also checked the change to the test of a false signature, and it is as strict. The assertion is the same, and one more node lies. It passed 60 times, four at once, and fails if the signature is not checked.

The window's present form was run by its author on a virtual clock, with 333 liars among 1,000 nodes, in 1,000 cases: ten links, five ways to lie, and 20 orders. Its first draft was still held for 500 s if the first four nodes
were silent or answered at once, since it then never timed an answer with no place added. With that mended, a quorum took a median of 29 s at 2.1 s an answer with silent liars, and at most 91 s on any link that was only long.
At 0.6 s of the link for each answer, which is about 32 kbit/s, it came in 97 of 100 cases, though one late answer of 667 is enough to fail. At 0.9 s it failed in half. To go by the quickest answer was not built, since one node may be next door.
A new spool behind `tc tbf` at 32 kbit/s, among 100 real nodes of which five were dead, saved its first reading after 25 s. `65501da` took 33 s on that link, which slowed only the way to the gauge, so that run does not show the failure in the table.

A fourth reader gave Python's window 100 nodes behind a simulated link that all answers share. At 0.6 s of the link for each answer, with a third of the nodes silent, 6 answers came in time, where all 67 had with twelve places.
While the first answers crept in, a place was added every quarter second, until all were late. Each further place in one lull now takes twice as long, in Rust too. All 67 then came, and 66 with slow liars among the first asked, against 59 with twelve places.
On Rust's virtual clock a quorum of 1,000 now comes at 1.2 s for each answer, where it could fail at 1 s. On long links it takes up to a fifth longer. `the_wait_for_the_first_answers_does_not_flood_a_thin_link` is the test, in both languages.

A fifth reader compared Rust's window with and without that doubling, on the virtual clock: 7 to 100 nodes, four kinds of link, a third silent or answering after 9.9 s, and 300 random orders each. The quorum came in every run with it,
and failed in two without. The median was up to a quarter longer. If all liars are asked first, it takes up to four times as long, as 14 s against 4 s among 31 nodes. Python's was only read.

## What it cost

These commands need a quorum within reach, where above 24 nodes they needed as few as 16, and they open as many connections. In a busy valley they wait for about one seal more.
While seals are held back or the valley is stalled in mid-round, they fail after 10 s or more, and a new spool waits. `late_seals.rs` had used `submit --key` in just that state, so its gauges now keep their own count.
The answer of `/v1/sensors/ID` has three more fields.
