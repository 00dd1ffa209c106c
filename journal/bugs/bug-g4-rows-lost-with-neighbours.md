# G4. Good rows were dropped with their neighbours

Status: fixed.

## How it showed

One row whose only value was `NAN` lost its whole MQTT message, which was then acknowledged. Of rows that ended in a bare carriage return only the first was
signed, with no notice and exit code 0: `printf '1.25\r1.31\r1.90\r' | tidewatch gauge`.

## The cause

A line or message was parsed to all of its samples or none. Lines were split at newlines only, and only the first CSV record of a line was read.

## The fix

Each row now has an outcome of its own: a sample, or the reason why it is skipped. In SenML a bad record costs the reading of its moment, and a field that
must be understood still costs the pack. A byte that is not UTF-8 spoils only its cell. A carriage return ends a row at once, on a pipe too.

## The test

In `crates/gauge`: `a_carriage_return_alone_ends_a_row`, `a_row_with_no_value_does_not_cost_the_others_of_its_message`, `a_bad_row_costs_no_other` and
`a_bad_senml_record_costs_no_other_moment`. With real processes: `a_row_that_ends_in_a_carriage_return_is_logged_before_the_next_comes`, which fails with `01c2cc0`
and with the first fix. The `printf` above logs one row with `01c2cc0`, and three now.

## Attempts to break it

The first fix did not survive a second reader (a model). It spared the neighbours of a `NAN` only, so any other bad row still cost its message. It dropped that row
without a word, and the test now demands the reason. And a logger that ends rows with carriage returns alone got nothing logged until its pipe closed.

A second reader checked the two changed tests against their earlier forms. The `NAN` test demands more than before. The fuzz target `values` makes the same assertions, on more rows.
A byte-order mark, comments and Campbell's TOA5 with its carriage returns lost no row to this fix.

## What it cost

A SenML pack on standard input may hold no carriage return. `parse_input` now returns a result for each row.
