# Four more inputs lost or invented rain

An independent test of the gauge found them, on real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| A row lost its newline, and the next row's table number made 115 mm | The check of widths was off in any file with several tables | Each table has its own width |
| One total was dated 10 hours ahead, and 45 of 49 mm vanished | Each older row passed for a repeat, unless the last was a day ahead | A row that is dated between the last two, with a total that is not between theirs, is no repeat. It is set aside with a gap |
| A counter fell from 30 to 0, and a later 32 mm was signed as 2 with no gap | The first gap was taken to cover the return, but 90 dry rows lay between | Each such return is a loss, and the spool drops a gap that directly follows another |
| A lone `null`, or a power cut's zeros, left no gap | Neither counted as a loss | Both do. An empty cell still does not, since kinds may be measured at different times |

Lowering the limit of a day would have been simpler for the second. But a logger in the wrong zone is always hours ahead, and its overlapping downloads would then be counted twice.

An independent test of these fixes found two faults. Two misdated rows in a row still hid the rain, so the counter now remembers the leap for as long as its end lies in the future. And we had taken each lone empty cell for a loss, against the guide, which gave gaps all day where only the rain column is read. Only `null` counts now.

At first the counter went on from such a row, if the last was ahead of the clock. A further test got 105 mm for 40 that way, since each overlapping download then counted the misdated row again. So those rows are only set aside, until the wrong date has come.

The model of a logger had zeros that hid no row, and forbade a gap there. Those are the same bytes as zeros that hide some, so it now demands a gap at just those places.

The last tests of `counters.rs`, `places.rs` and `vanishing.rs` in `decode/tests` failed before the change.
