# Three files of the gauge's tests had come to ask less

A review of the fixes found it. Where two histories leave the same input, we had chosen the safe reading, and rewritten the other history's test to accept it. That hid what the choice costs. Each old check is back beside the new one.

| The old check | What else gives that input | It is now |
|---|---|---|
| A row that replaces a deleted last one is stored | A correction of that row | An expected failure |
| A plain file of equal tips that has grown doubles none | A file that is written anew each hour | An expected failure |
| A whole row at a port's opening is logged | The end of `1250` | An expected failure |
| Downloads of equal tips leave no gap | Batches of new tips | An expected failure |
| A last whole number needs no newline, in two tests | [A download that broke off](bug-last-whole-number-is-refused.md) | Two expected failures |
| An immediate writer's row in an old named pipe is not dated early | [A writer that has waited](bug-fresh-row-dated-early.md) | An expected failure |
| A backlog that has truly waited 2.1 s needs no gap | | Passing |
| Rain that an empty file gains and loses between two runs leaves a gap | | Passing |

To make any of the first six pass would fail the test of its twin, in which rain is lost or doubled in silence, or a false value or date is signed.
