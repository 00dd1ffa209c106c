# After the guide's recipe for skipped rows, rain was signed as a level

An independent test of the gauges followed that recipe, which has `--columns`. Its logger had sent the header `rain` once. The pipe's next 4.6 mm were signed as a level of 4.6 m, with exit code 0.

**The cause.** A spool kept one state of the decoder for new inputs, and a run with other fields replaced it. A counter on a pipe or at a broker lost a step in the same way, with no gap.

**The fix.** When the fields change, the spool puts the old state among its cursors. A later run with the old fields gets its header back. A counter begins anew behind a gap, since its rain may have been logged in another form meanwhile.

**What was weighed.** To keep only files from replacing the state would miss the same recipe through a pipe.

**What it costs.** Each earlier declaration takes one of the 128 places for cursors. If a logger changes its columns with no header while another declaration is in use, the old header comes back wrongly.

**Test.** `a_run_under_other_columns_leaves_a_pipe_its_header_and_its_counter_a_gap`, which failed before.
