# An import kept a flood out of the log for ten hours

## Who found it, and how it showed

An independent test of 48088cfe found it on real nodes. A gauge with the default allowance was given a year of rows with `--import`. They were saved at one a second, and a reading of 3.9 m waited behind them with the gate at `clear`, also after the import was stopped. A new spool that read its logger's file again did the same.

## The cause

Rows got their numbers in the order of their storing, up to 4,096 at a time, and the log takes no number before those below it. A gauge that has been reporting has 30 s of credit.

## The fix

Old rows are set back when their turn comes, and get numbers only from credit that live rows can spare. [The decision](../decisions/old-rows-give-way.md) has the design.

## What it costs

An import gets nine tenths of the allowance, and its rows are written twice. The earlier rows of a backlog that the allowance cannot carry become imports, so a flood among them raises no alert. Up to 4,096 imports that 48088cfe has numbered still go first.

## The test

`a_live_row_is_saved_within_3_s_whatever_old_rows_wait_and_each_of_those_once` runs the real spool against a model of the nodes' allowance. `a_flood_passes_an_import_that_was_stopped_and_a_long_file_that_a_new_spool_reads_again` runs on real nodes.
