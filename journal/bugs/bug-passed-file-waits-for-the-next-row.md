# A file that a link had passed was not read until the logger's next row

## Who found it, and how it showed

An independent test of 180 gauges under faults saw it once, and could not repeat it. One gauge followed a link that its logger turned to each new file. It lacked its last seven rows 30 s after the end, and had said nothing.

## The cause

We repeated it by pausing a gauge while the link turned twice, the second time to a file that was still empty. We first suspected the order of the names. A trace of system calls showed that the file in between was never opened: an empty file at the path passes for a download that has just begun, and the gauge waited for that. A logger that drowned then would have kept its last rows for good.

## The fix

It waits for a download only if no later file has rows, as it already did when its own file was gone.

## The test

`a_file_that_a_link_has_passed_is_read_though_the_newest_is_still_empty` failed before the change.
