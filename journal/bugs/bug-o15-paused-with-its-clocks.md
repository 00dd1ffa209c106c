# O15. A node that was paused with its clocks gives old answers of any age

Status: fixed.

## How it showed

`frozen.py` pauses a node for 12 s, and sets its clocks back by as much, as the pause of a virtual machine does. The steady clock also leaves out a machine's suspend.
At `ad12451`, in three tries of three, the waking node told a last number and a 404 that had been untrue for 8 s, and `/readyz` was 200. That breaks P25 and P50.

## The cause

The node believes a poll, and a seal, for 5 s by its own clock. This is inferred from the documents, and not traced.

## The fix

That of [N1](bug-n1-behind-and-healthy.md): a poll that begins after the request has come needs no clock. At `20ee6c0` and `71b611a`, `frozen.py` got no old last number and no false 404.

With all its clocks stopped, a node cannot tell the pause from no pause, except by a question that it asks after the request has come. So `/readyz` now waits for a poll too, but never for the pause between two polls.
If the pace lets a poll begin at once, it waits for that one, and otherwise for the last that has begun. A stranger can so make it wait for one poll at most, as it would alone.
It is enough that a quorum names no round but those which the node has seen begin. So the probe does not wait for a seal, which is slow in a flood.

## The test

`a_node_that_was_paused_with_its_clocks_is_not_ready_in_an_outage` was the expected failure, and is unchanged but for its name. Two tests whose names begin with `a_probe_for_readiness` are in `crates/puppet/tests/executions/polls.rs`.
`frozen.py` now passes, with seed 1.

## Attempts to break it

A first cure had `/readyz` wait for the next poll, as a last number does. But polls are paced, and anyone can use them up. On 43 real nodes the probe took 1.0 to 1.3 s while one stranger asked that node for last numbers.
A load balancer could so be made to drop every sound node, and that cure was not kept. Polls with no pace would let strangers fill the links instead.

The present one was run by its author on 16 real nodes, with five probes in each case. They took up to 0.08 s, with that stranger or without. With five nodes dead and 20% loss they took up to 0.59 s alone, and 0.34 s with the stranger. All were 200.

A second reader (a model) probed 7 and 22 real nodes at rest, and 43 under 30 readings a second: at 20% loss, then on a bare quorum too, then beside strangers that asked for `/readyz` and last numbers.
Every probe was 200. On a bare quorum they took up to 0.94 s, where `ad12451` took up to 0.17 s on 7 and 43 nodes, so a timeout of 1 s is too short. No delay was added to the links.
With one more node killed, the last 200 came within 0.8 s, where it had come after 3.3 and 4.9 s. A 503 took up to 4.1 s on 7 and 22 nodes. `audit/run -quiet -sensors 400` passed, with 4,173 cases of `says-unwell`.
No file in `deploy/` probes `/readyz`.

A trial build had the status and the metrics wait for a poll too, as `/readyz` does, and say `stale` if none was answered. With it the expected failure for `healthy` passed. It was run on four real nodes, two of which were then frozen, and **was not kept**:

- A status that followed twenty others still said `healthy` at once, since those had used up the pace of the polls. So it only shortens the wrong answer, from 5 s to 2 s at most.
- The next four took 3.15 s each, where they had taken 0.05 s at most. So the status came slowly just when an operator needs it, and the drills, which wait 0.5 s for one, would have got none.
- By reading, anyone who asks for the status every second would use up the pace for good in a valley of over 21 nodes. That makes the wrong answer of `/readyz`, on which machines act, the usual case after a pause, and last numbers wait up to 2 s.

A clock that counts a machine's suspend was not built. It would do nothing for a paused virtual machine.

## What it cost

Each probe of a healthy node sends a hello to its peers, within the pace of the polls. In a large valley, probes that come every second or two use up that pace, so a client that asks for a last number waits up to 2 s more.
A probe takes a round trip or a few, and up to 3 s for a bare quorum of 1,000 nodes at 20% loss, by the unit test of the polls. In the first 5 s of an outage it takes over 3 s to say 503.

## What the polls left

[Nonces](../decisions/freshness.md) have since replaced the polls. The second test below now passes, and the first went with them.

A node that is paused between two polls believes the last one until the pace allows the next. That is 50 ms for each peer, and 2 s at most, where it was 5 s. It takes clients that had used up the pace just before the pause.
`known_issue_a_node_that_was_paused_between_two_polls_is_not_ready_in_an_outage` shows it. `healthy` in the status and the metrics still goes by the age of the last seal,
as `known_issue_a_node_that_was_paused_with_its_clocks_is_not_healthy_in_an_outage` shows.

No node can answer at once and be right here. Take a node that has just heard a quorum. In one history a request comes a moment later. In the other, the node and its clocks are stopped for a minute first, and the valley dies.
It has seen the same in both, so it must ask again and wait. That takes polls with no pace, or answers that strangers can delay, and both were judged worse above.

## The second fix

[Nonces in the log](../decisions/freshness.md) replaced the polls. `/readyz` now always waits for a round that began after the request. Strangers can delay that by one rest at most, which is the price that was refused above.
It is taken now because the probe already needed a timeout of several seconds, and a wrong 200 is what machines act on.

The status and the metrics [count only voters that are heard after the request](bug-k10-margin-too-high.md#a-recount). Short of a quorum, they say `healthy` only on a newer seal, and wait 3 s for it.
Those who need a quick status, as the page and the drills do, send `Cache-Control: max-stale`. Both expected failures are ordinary tests now.
On four real nodes, with one killed and a second frozen a moment before, the status said `stale` after 3.0 s, and `/readyz` 503 after 4.5 s. No clock was stopped in that run.

Certificates that had waited in the socket through a pause still counted as heard when they were read: a scripted node listed all six of its dead peers.
A recount now takes votes only once one of its own probes has been answered, since that answer queues behind all that waited.
