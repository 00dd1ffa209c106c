# A node refused readings as `not_ready` just after it had shown a current log

**Found by** the audit's plan `handover`, in about one handover of 16.

## How it showed

A node was deaf for 6 s, and then healed. In the record, it answered a question for a last number at 110.178 s, under a seal that was one round old. It refused readings until 110.200 s, and served from 110.214 s on.

## The cause

We had suspected that its phase flapped, or that the HTTP thread heard of it late. Neither was so. The question had a nonce, and had waited since before the node knew that it was behind.
Only a request's start checked that the node served. So the proof went out in the middle of the catching up, and the refusals were true.

## The fix, and its cost

A proof waits until the node serves, within the same limit of time. To refuse it at once would cost followers a nonce at each change of the roster. Such an answer comes up to 50 ms after the node serves.

## Test

`nonces::a_node_that_has_stopped_serving_gives_out_no_proof` fails without the wait.
