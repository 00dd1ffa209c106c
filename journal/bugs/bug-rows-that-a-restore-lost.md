# Rows that a restore lost were passed over when they were given again

Found by two independent tests, one of the operator's tools and one that began from other projects' bug reports.

## How it showed

Ten dated rows were saved after the archive's last copy, and the valley was restored without them. The logger's whole file was then given to the gauge.
It said "passing over rows that came before" and ended with 0, and the ten rows were not in the log. With `--file` it often did not even name the missing numbers.

## The causes

- The gauge signed a gap over the lost numbers, and left their rows in its memory of what is logged. So it had the rows, and used them only to refuse them.
- It looked for a restore only when a new reading was held up. A gauge that was given nothing but the lost rows never looked.
- The gap let the waiting readings through, and the gauge could end on their receipts before the task that signed it had reported.

## The fix

The spool notes which row each number was given to, as runs, of which there is usually one. It also keeps 64 pages of logged rows without times, which it used to drop at once.
When a proof with a fresh nonce shows that the log ends before a number that had its receipt, one commit puts the lost rows back at the front of the queue, under their old numbers.
Numbers whose rows are gone become a gap in the same queue, so there is no second task to wait for, and a kill changes nothing.

The gauge asks for that proof when the nodes name too low a number at its start, when it is held up under a new roster, each minute that it stays held up, and before it ends if it has passed over a row and has had no receipt since.

A gap is signed even if every row comes back, under the next free number. The spool knows only the numbers that it has heard of, and the log may have lost later ones from `submit` or from a newer copy of the spool.

Spools of format 1 have no numbers for the rows that they had logged. If a restore loses such numbers, the times of as many of the last rows are marked as doubted, and a row of those times is set aside aloud.

## What was weighed

| Option | Why not |
|---|---|
| Forget the lost rows, so that they can be given again | Somebody must notice and still have the file. A port's rows are gone for good |
| Sign the gap as before, and log the rows under new numbers | They would follow the readings that waited through the outage. An old, low level would be the gauge's last, and `audit/edges/restores.py` rightly wants rows in order |
| Note a row's number when its receipt comes | That is never synced, so it would have needed a new format for the hint too. A number is committed anyway when it is given |
| Keep a whole day of rows without times | 150 pages in each file, where a drained spool is to stay under 1 MiB. An archive usually lags by 10 s |

## Wrong guesses

The kept pages are the newest, so after a backlog they lie at the files' end, and would have kept the files from shrinking. They are now moved down.
Dropping the oldest kept page as soon as one was too many wrote the index twice for each page, which the test of wear caught. It now waits for a commit that writes the index anyway.
Rows now begin at other places in their pages, and in one test that split a small index so often that a disk of 1 MiB held 4,920 rows of the 4,949 that it must. An index that fits one page is no longer split.

## What it costs

Spools have format 2, which earlier releases refuse. They take up to 512 KiB more, and give that up first when the disk is full. A gauge without times writes a page for each 290 rows, as one with times does.
A gauge whose input is all repeats now needs the valley before it can end. Rules on a gauge are in doubt for one window after a restore, as before.

## What is left

If the key is used elsewhere after the restore, and before this spool meets the restored valley, the numbers that are taken meanwhile look saved.

## Tests

Both tests in `cli/gauge_restores.rs` failed before. `spool/tests/restores.rs` has power cuts, foreign numbers, the limit and format 1. `a_spool_of_197bc41e_opens_with_nothing_lost` has a spool that the release wrote.
