# A download's fixed end hid its new rows

An independent test of the gauges found it. [The fix for edits](bug-edits-and-broken-downloads-double-rows.md) had brought it in.

## How it showed

- A logger's JSON status, with no time, was downloaded over a followed file. Only the first was ever logged, since the device's details ended each. A gate stayed `clear` at 4.5 m.
- Dated tips under `keep_repeats` lost one from each download that had a footer, and all if the newest came first. A JSON array of them was logged whole each time.

## The cause

The gauge took a file for an edit of the last if their last *bytes* were the same, or else went on behind as many *lines*. Neither asked whether those were rows. And `keep_repeats` made it forget that the rows have times.

## The fix

Equal bytes now vouch for a place only if the file is a series, in which some kind comes again. We first demanded rows that differ in those very bytes, and a further test had a trimmed file's rain doubled on a dry day. A change in a file's middle likewise needs a row behind it. The count of lines leaves out those behind the last row.

Under `keep_repeats`, the cursor keeps the count of the file's rows, a sum of their digests, and their newest time. If a new file has just those rows up to that time, in any order, they are passed over with no gap. That holds for `--file` too.

| Option, reasoned about | Against it |
|---|---|
| Undo the fix for edits | Each edit would double a file's rain again |
| Pass over all rows up to the newest time | A clock that is set back would lose tips in silence |
| Count equal rows in the spool's memory | Two files that split one minute's tips would lose some |

## What it costs

An edited file is decoded once more, and so is a download under `keep_repeats`. Such a gauge takes a digest of each row, and up to 64 bytes of the spool's head.

## What is left

Rows without times that are added at a file's top are passed over, with a message and a gap for rain. That is also an edit. So are batches of several rows without times, if each ends in the same 256 bytes. Under `keep_repeats`, a download that drops its oldest rows and has a footer is logged whole, as the guide says of rows that are read twice.

## Tests

The first four of `source/tests/downloads.rs` failed before.
