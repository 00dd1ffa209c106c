# An import was ignored beside `--follow`, and a stopped file exited with 0

## Who found it, and how it showed

An independent test of 48088cfe found it on real nodes. `--follow FILE --import` signed last year's flood as live. After Ctrl-C, `--file` exited with 0 with 384 of 500,000 rows saved. `backlog` showed an import's mark as a value.

## The cause

The parser waives `requires` for a member of a group when another member is given. The gauge's loop took any stop for a clean end. The backlog printed the stored measurements.

## The fix

`--import` and `--growing` conflict with the other inputs. A stop fails if a regular file is not read to its end, or if any input has ended and its rows wait, and says which. The backlog names imports.

## What it costs

A script that stops a gauge on a file in an outage gets 1 where it got 0.

## The test

`an_import_is_refused_beside_an_input_that_is_no_file_and_is_named_while_it_waits`, and each test that calls `stop_unsaved`.
