# A time's own zone was ignored, and `115` was 11:05

Status: fixed.

## How it showed

An independent test that read the gauge against its libraries had `08:00:00[America/New_York]` signed six hours early, and `2026-11-03_115` by `%Y-%m-%d_%H%M` as 11:05.
Its leads added a HOBO header whose `GMT-05:00` contradicted `time.zone`, and the span `08:00-09:00`, which became 17:00 UTC.

## The cause

Parsing kept only a numeric offset. Touching fields were looked for only in words between blanks.

## The fix

Parsing gives a zone: an offset, a name in brackets or from `%Q`, or one that the pattern spells out. A name that the machine does not know refuses the row.
A zone in the header is checked and not obeyed, as units are, since either of the two may be the mistake.

A pattern is laid out as runs of digits, which are matched with those of the text, so no separator is special. A short run that begins with 0, such as `0815` for `%H%M%S`, was not written as a number, and is refused.

A time with a blank, no seconds, and a negative offset that could end a span is refused unless `time.zone` has that offset.

## What it costs

A logger that writes local times with a false `Z`, and was corrected by a pattern and `time.zone`, is now believed. Times such as `2026-11-03 03:00-05:00` need their zone declared.

## The tests

The last four in `decode/tests/times.rs` failed before.

## Attempts to break it

An independent test found three faults in this fix. `T1115Z` was padded to 00:11:15, the `-00-00` of a pattern passed for an offset, and a header's `GMT/BST` for UTC. It also had a span with seconds signed. Each is mended, and is a case in those tests.
