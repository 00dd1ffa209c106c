# An index such as `41.07` is lost on a program that rounds it

Status: right by default, and open with `gauge --pack`. A review of the known bugs asked that such a program, which the manual of 0.1.0 allowed, either work or fail loudly.

It works unless a gauge is told to [make packs](packs.md). For those, these were weighed, and none was built:

| Form of a packed reading's index | Why not |
|---|---|
| The string `"41.07"` | Python's `int` then fails, but `parseInt` and `atoi` still cut it in silence. JavaScript puts `"100.01"` before `"99.46"`, so programs that are right today would lose readings |
| Another field, and no `index` | A test of `index > last` is then false in silence, for every packed reading |
| A whole number of its own | It must rise with the others, so theirs would no longer be the log's, which receipts and `--from` take |
| Exports refuse a pack unless they are told of it | Any one gauge could then stop them all |

Each also breaks the programs that follow today's manual. `known_issue_a_program_that_rounds_the_index_keeps_every_packed_reading` shows what is left.
