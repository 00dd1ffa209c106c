# Late answers beside a hung disk

## The problem

In one run of the plan `hung` on 0.1.0 (4 nodes, 150 gauges, seed 7919), 419 answers were late, some by 2 s past `wait_ms`. The checker gives up 2 s after
`wait_ms`, so those requests got no answer at all. That run's record was not kept.

## What was tried

| Trial | Result |
|---|---|
| The same plan and seed, three times, on a build just after 0.1.0 | Every check held. The seed draws the faults, but not the timing |
| On 0.1.0 itself, with twelve hangs in place of four | Every check held |
| In that run, the preloaded library named each thread that read, wrote or synced a file | The API's thread made no such call. Only the journal's, the log's and the readers' threads did, and the main one |
| Reading every lock that the API's thread shares with those | None is held across a call to the disk |

So the first guess, a read or a lock that the earlier fix for [hung reads](../bugs/bug-o3-hung-reads.md) had missed, was wrong.

One call was left, and the library did not cover it. About 5 s into a hang the protocol's thread warns that the disk is stuck, and the API's thread warns
that a read has not returned. Each wrote its warning to standard error itself, under the lock of that stream. In the checker, standard error is a file on the machine's real disk.
On a real node it may well be on the very disk that hangs, or be a pipe to a journal that is.

The library now holds up writes to standard error together with the other writes.

| The same plan and seed, one run each | Late over HTTP | Late over CoAP | The worst |
|---|--:|--:|---|
| Before | 99 of 37,634 | 92 of 14,100 | No answer 2 s past `wait_ms` |
| With the fix | 0 | 0 | |

**That is the same symptom, but it does not prove that this was the cause of the first run.** For that, the machine's own disk must have stalled for some seconds just then.
A pause of the whole machine would look the same, and without the record the two cannot be told apart. The audit now prints the time of a real sync beside each miss.

The pause was then tried: the audit and all four nodes were stopped for 3 s during a hang, in the same plan and seed.
That made 40 answers late, at all nodes at once, and broke `timely` too. Only the requests that are open can be late, so 419 would take a pause far longer than the 2 s that was seen.
A node that is frozen alone keeps being sent new requests, as in the 191 above. So the counts favour the blocked messages over a pause.
They do not rule out [a checker that was short of processor time](one-audit.md#the-first-whole-run), which has made more answers late than that under a backlog.

## The fix

Messages go through a queue of 256 lines to a thread of their own, by `tracing-appender`. If the queue is full, lines are dropped.
`a_node_whose_messages_cannot_be_written_votes_and_answers_all_the_same` gives a needed node a full pipe for its messages, and fails without the fix.

Two other ways were only reasoned about. A non-blocking descriptor does nothing for a file. A queue that waits when it is full would only put the freeze off.

It costs one thread, and a kill can lose the line of that instant. A node that ends with an error still waits until it can write that error, and one that is stopped with a full queue says so on standard output.

The same plan and seed have since passed all 44 checks.
