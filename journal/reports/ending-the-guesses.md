# What became of 73 known losses and wrong answers?

At `8bd0aed1` the known issues had 73 ways to lose data or answer wrongly. Patching them one by one had found new ones as fast as it closed old ones. Most came from a guess: at a row's identity, a gauge's pace, or what an operator meant.
So this time each guess was replaced by a statement, or by a refusal that names the cure. [The index](../decisions/README.md#stating-what-used-to-be-guessed) lists the entries on each part.

## The count

Each bug is counted once, by its main case. Several of the fixed ones leave a narrower case that no program can tell apart.

| | Saved data | Gates | Readers | False values | Lost rows | All |
|---|--:|--:|--:|--:|--:|--:|
| Fixed | 4 | 11 | 7 | 5 | 4 | 31 |
| Refused with a cure, or no longer supported | 2 | 2 | 4 | 5 | 11 | 24 |
| Two histories that look the same | 1 | 5 | 3 | 1 | 3 | 13 |
| Open | 0 | 2 | 2 | 0 | 1 | 5 |

Two of the 13 are weaker than the name says. A pipe's lone bare number is signed, which is not the safer default, since skipping it would lose every reading of a script that runs once.
And firmware beside one liar could tell its two histories apart, if it could fetch all that its sensor ever logged.

## What a second look found

A model that had not written a part then tried to break it on real nodes, for about 45 minutes each. Together they found and mended about 40 faults, some old and some new.

- Machines that were put back to before a change of the roster could fork the log. The argument that such a case cannot be seen had overlooked the epoch's edge.
- The new rules gave `clear` when a clock was set back by two periods in steady rain. That too had been argued to be beyond any program.
- Old rows that a gauge took for an import by itself could hide a true flood, in five ways. That default is the one new guess, and it had the most faults.
- Mistyped addresses for two neighbouring relays stopped a valley for good.
- The audit's control no longer showed a fork, since its twins had relied on the trust that was deleted.

So five arguments from two histories fell or were narrowed when someone else attacked them. Such an argument should not be believed until then.
The same checks left a dozen further faults open, which [the known issues](../../docs/known-issues.md) list. Most are inputs that a declaration could describe, and that nothing makes it describe.

## The source did not shrink

The estimate was 6,400 lines fewer. These are lines under `crates/*/src`, without tests and models.

| | At `8bd0aed1` | Change |
|---|--:|--:|
| `gauge` | 16,947 | −544 |
| `rules` | 3,059 | −491 |
| `node` | 13,861 | +1,005 |
| The commands | 6,537 | +815 |
| `archive`, `net` | 3,563 | +593 |
| `client`, `follower`, `proof` | 19,917 | +821 |
| `protocol`, without forwarding | 20,129 | +306 |
| The small crates | 14,541 | −32 |
| **Sum** | 98,554 | **+2,473** |
| Forwarding, and the drill | 17,717 | +2,031 |

The deletions took place: the gauge's sources alone lost 2,182 lines. But the estimate had counted tests among the lines that go, and had priced only the removal of each guess.
It left out the faults that were mended beside that, such as imports, confirmed feeds, marks and series in documents, revocation lists and stamps behind a disk. The decoder grew by about 1,000 lines, and each check added more.
