# Old rows give way to live ones

## The problem

A year of rows at 15 minutes is 35,040 readings, and the default allowance is one a second. Four independent scripts showed a flood waiting nine to ten hours behind such rows, after an import or a lost spool. The log takes a gauge's numbers in order, and a signed number cannot be taken back. So whatever is decided must be decided before a row has its number.

## The options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Nodes give imports an allowance of their own | The mark is the gauge's own word, so a thief would have both. It does nothing for a lost spool |
| Refuse an import that the allowance cannot carry | The cure takes the holders' offline keys, and a lost spool has no import to refuse |
| A window that grows while receipts are quick, as TCP's does | Credit ends without warning. A window of 2,048 is then 34 minutes in front of the next live row |
| Two queues, chosen when a row is stored | A new spool stores rows before it has heard the log's last entry, and a spool of 48088cfe has stored them already |
| Number old rows where they lie, between live ones | The spool remembers 16 runs of rows and numbers against a restore, and each turn would take two. A row that was no import would have to be marked without being written |
| **Set old rows back when their turn comes, and store each batch again as the newest rows** | Numbers keep following rows, so restores, packs and previews are unchanged. The pages that were copied are dropped |

## The gauge's own account of its credit

Nodes do not say what credit a gauge has, so the gauge reckons it twice. The lower bound goes by the steady clock, is spent when numbers are given, and paces old rows. The upper bound goes by the date, is spent when receipts come, and decides whether a backlog can pass at all. One figure could not do both: too high holds up a flood, and too low makes imports of an honest backlog. A backlog that a silence has made is a twentieth of its credit under the default, so it is never set back.

Old rows leave 10 s of the allowance, and a tenth of the time since the last live row. With only the first, a logger that uploads each hour would have found no credit beside an import, and its rows would have been set back too.

## What the rules make of it

A row that is set back is signed as an import. As a reading it would come after later ones, and so keep the gate `unknown` for the whole import, and raise last year's flood. A gap goes where such rows are missing, so that an earlier low row is not the last word.

Of a backlog that cannot pass, half of the credit goes to its latest dates and a quarter to its last rows. The first serves a download that has its newest row first, and the second a clock that was reset.

## Wrong guesses

- The model test found that a long file of rows from before the spool's newest spent half of the credit at each read, on rows that were no news. In one seed the live row at its end waited 51 s. Such rows get none of it.
- An existing test on a full disk hung, since a batch must be written to get its numbers. Then it failed, since batches had taken the pages that making room needs. A batch leaves those, and on a full disk rows get their numbers where they lie.
- An import that filled the disk would have kept live rows out of the spool while it drained. It stops at three quarters of the room.

## What it costs

`crates/gauge/src` has grown by two files for this, of about 600 lines together. An import takes a ninth longer than the allowance alone would need, and with no stated allowance it has at most 2,048 rows on their way. A live row that comes alone reads no page for it.

A file of 100,000 rows was given with `--pack` to four nodes on loopback, with no stated allowance, on four cores of a busy machine. The new program was a test build with its debug assertions, and 48088cfe a release build, so these are upper bounds of the cost. Each ran three times, in turn.

| | 48088cfe | This design |
|---|--:|--:|
| As a backlog | 0.72 to 0.83 s | 0.78 to 0.81 s |
| As an import | 1.12 to 1.23 s | 2.08 to 3.04 s |
