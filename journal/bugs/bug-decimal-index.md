# An index such as `41.07` is lost on a program that rounds it

Status: right by default, and open with `gauge --pack`. A review of the known bugs asked that such a program, which the manual of 0.1.0 allowed, either work or fail loudly.

It works unless a gauge is told to [make packs](../decisions/packs.md). For those, these were weighed, and none was built:

| Form of a packed reading's index | Why not |
|---|---|
| The string `"41.07"` | Python's `int` then fails, but `parseInt` and `atoi` still cut it in silence. JavaScript puts `"100.01"` before `"99.46"`, so programs that are right today would lose readings |
| Another field, and no `index` | A test of `index > last` is then false in silence, for every packed reading |
| A whole number of its own | It must rise with the others, so theirs would no longer be the log's, which receipts and `--from` take |
| Exports refuse a pack unless they are told of it | Any one gauge could then stop them all |

Each also breaks the programs that follow today's manual. `known_issue_a_program_that_rounds_the_index_keeps_every_packed_reading` shows what is left.

## A second attempt

We gave 94 readings, with two packs among them, to four one-line programs that drop repeats. The figures are the readings that each kept.

| Form of a packed index | Python, by `int` | JavaScript, by `parseInt` | Python, by `>` | JavaScript, by `>` |
|---|--:|--:|--:|--:|
| `99.07`, as now | 4 | 4 | 94 | 94 |
| `"99.07"` | an error | 4 | an error | 48 |
| A whole number above 2^52 | 94 | 94 | 93 | 93 |

The last form loses every unpacked reading after the first pack. No form can serve all four: there are not 46 whole numbers between 99 and 100, and rounding a number never fails. The exporter cannot tell which program reads it.
Only a refusal would be loud for all, and that breaks the promise that every entry is exported. So the safe default is still that gauges make no packs.

## It is no longer silent

`follow` and `tail` now say on standard error, at the first packed reading of each run, that a program which rounds the index loses readings. That tells the operator, and does not stop the program, so the bug stays open.
The test is `an_export_says_once_that_its_indices_must_not_be_rounded`, in `cli/packs.rs`.

We also weighed a hundred times the index plus the row, for every entry. That would serve all four programs. But each program that gives an index to `receipt` or `--from` would then get another entry in silence, even in a valley with no pack.
