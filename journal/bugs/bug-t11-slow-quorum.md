# T11. A quorum that needs a slow disk takes five of its syncs

Status: partly fixed.

## How it showed

In `slow-quorum`, two of seven nodes are dead, and one of the rest takes 0.8 s over each sync. Every seed has a p99 of 3.9 to 4.6 s. The file passed only because its limit is 4.8 s.

## The cause

A node syncs before it echoes a vertex, and again before it votes for a seal. Each could have to wait for a sync that was under way, and a reading may wait for its round to begin.

The second of those waits was no accident. A sync ends, the echoes leave, and the next sync begins at once. The certificate comes a round trip later, so the vote for the seal always just missed that sync.

## The fix

After two slow syncs in a row, the next one waits until the rounds whose echoes have just left are closed, for four retries and half a sync at most. A sync only ever begins later, so no vote leaves sooner than it did.
If the quorum does not need the node, those rounds are closed already, and it does not wait.

To wait two retries more, for the next rounds' vertices, was worse in three of four seeds. A first version waited after a single slow sync, which an existing test showed to delay a vote after a hiccup.

## The test

`a_quorum_that_needs_a_slow_disk_waits_for_three_of_its_syncs` leaves out the seconds in which the disk turns slow. `known_issue_a_quorum_that_needs_a_slow_disk_is_timely` includes them, and is still expected to fail.

## Attempts to break it

With 400 sensors, and without those first seconds, 18 simulated seeds had a p99 of 3.73 to 3.75 s before, and 2.98 to 3.02 s after.

A second reader (a model) cut the power nine times in each of 64 simulated runs on seven nodes, with syncs of 200 or 400 ms, and often that of all nodes at once. The simulator loses unsynced sectors, and saw no second vote and no lost reading.

## What it cost

A slow disk that the quorum needs does a few percent fewer syncs. While rounds do not close, as when liars hold them up, it does up to a third fewer.

## What is left

Three syncs and the wait for a round are still just about 3 s, and a slower disk misses the promise by more. At the moment when the disk turns slow it takes four. The three rounds in flight begin within the first sync, and close after the second.
A reading that comes just after them needs a third for its echo and a fourth for its seal, which is 3.2 s. More rounds in flight might change that, so a trial build had six in place of three.
It failed. With 400 sensors for 15 s, all of 12 seeds still missed, and the median p99 rose from 3.2 to 3.7 s. The worst was 3.8 s, against 3.9 s. That was not traced, and the trial was not kept. It would also have changed the rule that orders the log.

A vote that left before its sync could be forgotten in a power cut, which [would risk promises 1 and 2](../decisions/syncs-before-votes.md). So no protocol is timely with a needed disk whose one sync takes over 3 s.
