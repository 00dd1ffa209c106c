# Fresh on a lost log

## How it showed

The outside check restored a valley from an archive that lacked its last seconds, and then reported a flood (`audit/edges/restores.py`). In 4 runs of 4, followers that had read the lost stretch said `fresh`, and their gates said `clear`.
They said `forked` only once the restored log had outgrown the lost one. Our own test of a restore had hidden this: it logged twelve more readings before it looked for that word.

## The cause

A view was complete if a nonce's mark had a lower index than the follower's next. That compares two numbers, and assumes that both are of one log. The restored valley sealed each nonce at an index that the follower had passed long before,
so every proof counted at once. The follower compared roots only when entries arrived, and none could arrive.

The same assumption stood in four more places:

| Where | What a lost log could do |
|---|---|
| A follower that had started at the log's end, and read nothing yet | It held no head at all, so it never noticed |
| The proof of a sensor's last number | A liar could pair a state of the longer, lost log with a new proof. A gauge would then sign no gap, and wait for ever |
| `history` and `evidence` | They read while the nonce waits. A node with the lost log could answer first, under the old roster, and the answer was called current |
| Python's `watch` and `follow` | The first gave an `as_of`. The second compared no roots, and went on in the other log in silence |

## Options

| Rule | What it misses |
|---|---|
| A mark under the held head holds a nonce that was drawn after that head came | A liar that feeds the rest of the lost log, so that the head is always newer than the nonce |
| A mark under the held head is of a later round than the head | Nodes that are put back from backups, whose rounds repeat |
| The head's epoch has closed short of it | Backups, and a change of the roster that was lost too |
| A consistency proof with each nonce | Nothing, but it needs a new request and up to 1 kB each time. A light follower has 2.5 kB a second in all |

The first three cost no byte, and are all built, beside the comparison of roots, in `client/src/follower/held.rs`. A mark beyond the head needs no rule: it counts only once the follower has read that far, and so has passed the head's root.
That covers a restored log that is as long or longer, and gauges with nothing new.

The tempting rule, that any mark under the head shows a fork, is wrong. A stream often outruns a proof, and a liar can hold a true proof back. Each rule above needs two verified seals that no one log can have.

Our first test of `history` passed without the mend too, since a node that starts alone on an old disk serves nothing. The node must run on through the restore. The old program then printed the lost readings, left out the flood, and exited with 0.

## Radio gauges

The firmware asks for no freshness, and told no lie. But the restored log waited for ever for the numbers that it had lost, so someone had to empty each spool in the field.
Once seven nodes in a row have failed it, the gauge now signs one gap from the number that a node says it awaits, up to the last that it has released. A liar gains nothing by that, since a log that has those numbers cannot take the gap.
It also stops asking for short proofs then if one fails, since its kept hashes may be of the lost log.

## A second reading

**The firmware's gap stands, but "a liar gains nothing" was not quite true.** One liar and any outage are enough to get a signed gap over readings that were saved. The gap ends at the last number that a proof has released, so the log cannot take it.
We ran 300 seeds with a liar that makes up the log's end, outages, restarts, seals of up to 2 s and 20% loss, and 300 more with a restore. No gap passed the log's end without a restore, and no waiting reading was lost. Twelve seeds of each stay as tests.
They and the first test fail on the old firmware, and on one whose gap is one number wider. The scripted nodes give whole proofs, so none of them tries the forgetting of kept hashes.

| What we suspected | What we found |
|---|---|
| A liar's short gap holds the place of the true one in a mempool | No: the longer one stays |
| Two such gaps get the gauge accused | Yes, at a node whose log lacks their last number. It raised `SensorEquivocates`, which tells of a stolen key. Gaps now accuse nobody |
| A last number now compares the seal and not the mark, so an old state passes under a new seal | No: a state's mark must be its seal's last entry |
| A liar, a laggard, a new epoch or an old bookmark feigns a fork | None found by reading. A nonce's time is taken before its draw, and a head's after its check. A head's round can only be too late, which accuses less. Bookmarks of 0.1.0 hold no head |
| A program for 0.1.0 does not catch `Forked` | True. It is now an `Invalid`. As a `TimeoutError` it would have invited a retry from a bare index, which hides the fork |
| The sweep of drafts takes other files | Yes: any `tidewatch-*.part`, such as a forwarder's copy, or the unlocked draft of a running 0.1.0. It now takes only the exact hidden form, so what 0.1.0 has left stays |
| It takes a draft between its creation and its lock | Yes: 3 writes of 21,544 failed beside a sweep in a loop, and a follower never writes such a document again. The write is now repeated once, and none of 8,057 failed |

On four real nodes, eight followers and four Python readers went through 14 changes of the roster, each with a node paused and a follower killed. One node's answers were held back for up to 4 s at a time. None reported a fork. The set of nodes did not change in that run.

## What is left

- Where rounds repeat, a liar that has kept the lost log can keep a follower fresh for as long as it has lost entries left to feed it. That takes backups on more nodes than may fail, or an archive that lacks a whole change of the roster. [This has since been mended](../bugs/bug-liar-feeds-a-lost-log.md).
- A reader that resumes from a bare index, as `tail --from` and Python's `start` do, holds no head. Only a bookmark has one.
