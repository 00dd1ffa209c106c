# `apply` denied a change that was in force, and failed one that came into force later

**Found by** an independent test of changes of the roster, and an independent review of the known limits.

## How it showed

- All nodes were replaced, `apply` was killed just after the closing, and the leavers went down. Run again, it said "Nothing has changed", while it was talking to four nodes under the next roster.
- The nodes' links failed just before `apply`, which exited with 1. When they healed 30 s later, the change came into force.
- `roster update` exited with 0 on an old roster if a quorum of wiped nodes knew no other. That was a lead, and our test showed it.

## The causes

`apply` asked only the old nodes for the end of the epoch, and only after handing in the order. It handed that to nodes which called themselves serving, as they do through an outage, and they kept it until they could log it. And it had one exit code for "no" and for "not yet known".

## Options for the second

| Option | Verdict |
|---|---|
| Sign a last log time into the order | Firmware in the field checks the order's exact message. A second signature would take the entry's body to 170 bytes, of 160. Holders sign offline, so the time would be days away, and log time stands still in an outage |
| Put that time in the change's text | The ledger sees only the order, and not every node has the text. Nodes would differ on whether the epoch had ended |
| Nodes forget an order that is not handed in again | It may be in a certified vertex already |
| Holders also sign a rival that `apply` hands in as it gives up | The two then race, and `apply` still cannot know which wins |
| **Hand it in only to a valley that can log it now, and never report failure afterwards** | Chosen |

No design can decide the rest. If the links fail just after the order has gone, `apply` sees the same whether it was sealed or not.

## The fix

- The order stays back until a node has just seen a seal, or a quorum of voters. We ask for both, since strangers can use up the nonces that the first needs and must not be able to hold up a revocation.
- Before the order goes, that is noted in the change's file. From then on this run and later ones exit with 3 and `UNDECIDED`, and never with 1, unless a rival has won.
- A change that is in force but not seen through exits with 3 too, names its index, and is saved in the roster's file.
- Any node of either roster that names a later epoch is asked to prove it, from the start.
- Only a node that serves under a known roster counts as a witness that there is no later one.

## What it costs

A change takes one more round. A signed change still never expires: whoever holds the file, or an order that is undecided, can put it in force until another change is.

## Tests

The four others in `applying`, which all failed on the old program.
