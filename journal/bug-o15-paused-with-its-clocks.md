# O15. A node that was paused with its clocks gives old answers of any age

Status: partly fixed.

## How it showed

[`frozen.py`](../outside-check/edges/frozen.py) pauses a node for 12 s, and sets its clocks back by as much, as the pause of a virtual machine does. The steady clock also leaves out a machine's suspend.
At `ad12451`, in three tries of three, the waking node told a last number and a 404 that had been untrue for 8 s, and `/readyz` was 200. That breaks P25 and P50.

## The cause

The node believes a poll, and a seal, for 5 s by its own clock. This is inferred from the documents, and not traced.

## The fix

That of [N1](bug-n1-behind-and-healthy.md): a poll that begins after the request has come needs no clock. At `20ee6c0` and `71b611a`, `frozen.py` got no old last number and no false 404.

## What is left

`/readyz` still goes by the age of the last seal, and so does `healthy` in the status and the metrics. A node that wakes in an outage says 200 for up to 5 s.
`known_issue_a_node_that_was_paused_with_its_clocks_is_not_ready_in_an_outage` shows it. Its node has a young seal and peers that do not answer, which is all that such a node can see.

With all its clocks stopped, a node cannot tell the pause from no pause, except by a question that it asks after the request has come. A second reader built that: `/readyz` waited for a poll, as a last number does.
`frozen.py` then passed, where it failed without it. But polls are paced, and anyone can use them up. On 43 real nodes, `/readyz` took 0.01 to 0.7 s alone, and 1.0 to 1.3 s while one stranger asked that node for last numbers. By the pace it can take 2 s.
A load balancer that waits a second, as Kubernetes does by default, could so be made to drop every sound node. That is worse than a 200 for a valley that is down, so the change was not kept.
Polls with no pace would let strangers fill the links instead.

Two partial cures were not tried. A clock that counts a machine's suspend would cure that case, and not a paused virtual machine. And `/readyz` could poll only when the pace lets a poll begin at once, which would cure a node that nobody else asks.
