# Compressed files, and files that a link had passed, were lost with no gap

**Found by** earlier tests, and listed as a known issue. An independent test of 7c0900c6 found the links.

## How it showed

Rows that were rotated into `weir.csv.1.gz` while the gauge was away were lost without a word. So were two days behind a link to names such as `LOG00007.CSV`.

## The cause

The follower listed only the files that it could read and knew to be its own.

## The fix

It lists the others too, and signs a gap and names the file when a new one appears. A file of gzip ends in its plain length, and other compressors keep the time, so one that was read before leaves none. Nor does a backup beside a file that goes on. To read a link's numbered files might have signed another logger's.

## Tests

`rows_that_are_rotated_into_a_compressed_file_unread_leave_a_gap_and_no_others_do` wants a gap just when rows are missing. It found that our first try took a compressed file's own length for a plain one. `a_link_that_has_passed_files_with_no_plain_date_leaves_one_gap_and_one_that_has_passed_none_leaves_none` has the links.

## What it costs, and what is left

The rows are not logged until they are imported. A spool of an earlier release has not listed such files, and may sign one gap for them. An unread file with the very length of one that was read and has gone passes for it.

[A later fix](bug-links-numbered-files-are-not-read.md) reads a link's numbered files.

## What a test of the fix found

While the followed file was missing, each change in its folder added all compressed files to the stored trail once more. With 300 of them, the spool grew by 880 KB in 20 s. Each is noted once, as `compressed_files_are_noted_once_while_the_followed_file_is_missing` shows.

The time of a file of xz does not match if the gauge was stopped or the file was copied, and its entry is not free for a match while the followed file is missing. Each such rotation leaves a needless gap, which is a known issue.
