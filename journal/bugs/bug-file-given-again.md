# A file that was given again had its rows doubled, or gave nothing to a new declaration

The first was a known issue. An independent test of the gauges found the second.

**How it showed.** Each `--file` logged all rows without times anew, even from an untouched file. And a finished dated file logged no rain, with exit code 0, once `rain.from` was added.

**The cause.** One test decided whether the old place holds. It never trusted rows without times, and never looked at the declaration.

**The fix.** A named file that is untouched is not read again. If it has changed, but begins with rows that were read and that differ among themselves, the gauge goes on behind them.
They could still be new, so it says so and signs a gap for rain. `--growing` says that they are the old ones, and standard input that they are new. A dated file is read again under a new declaration.

**What was weighed.** A refusal until the user says which it is would stop a job that nobody watches, and lose its later floods.

**What it costs.** Whoever gave one untouched file again on purpose must now give it on standard input.

**What is left.** A logger that adds a tip to its file, and one that writes this hour's two tips over last hour's one, leave the same bytes, inode and times. The second follows the guide, so equal rows still count as new.

**Tests.** `source/tests/again.rs`, which failed before.

**A fault of the fix.** An independent test added a field and changed `rain.scale` together, and all the old rain was signed again as corrections, which a sum adds up.
A file that is read again unchanged now gives no rain for a time that has some. `a_dated_file_that_is_read_again_under_another_scale_doubles_no_rain` failed before.
That mend also took the rain of rows which the file had gained, as a further test showed. It now ends at the old place, and `rows_that_a_file_has_gained_keep_their_rain_under_a_new_declaration` failed before.
