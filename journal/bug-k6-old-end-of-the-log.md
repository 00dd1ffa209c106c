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
At most 128 answers are awaited at once, so that those of a large quorum do not all come too late on a thin link. That limit was not measured.

## The test

In `blinding.rs`: `liars_and_nodes_that_are_behind_cannot_say_where_the_log_ends`, `the_end_of_the_log_covers_the_seals_that_liars_keep_to_themselves` and `answers_that_are_played_back_cannot_say_where_the_log_ends`.
Each failed with its part of the fix taken out. `test_liars.py` has four for Python. `late_seals.rs` runs `tail --once` against the real liar.
In the first case, on 48 real nodes, `tail --once` now fails with "cannot learn where the log ends".

## Attempts to break it

Only by its author so far. The played-back answer was found that way, by reading. With 100 real nodes `submit` took 0.35 s, and so did `tail --once` with 33 of them dead.
The old programs work with new nodes. The new ones fail on old nodes, and say that those are older.

## What it cost

These commands need a quorum within reach, where above 24 nodes they needed as few as 16, and they open as many connections. In a busy valley they wait for about one seal more.
While seals are held back or the valley is stalled in mid-round, they fail after 10 s or more, and a new spool waits. `late_seals.rs` had used `submit --key` in just that state, so its gauges now keep their own count.
The answer of `/v1/sensors/ID` has three more fields.
