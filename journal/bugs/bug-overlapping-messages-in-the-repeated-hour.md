# Overlapping messages had rain signed twice as the clocks went back

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. Each message held a logger's last eight rows in local time. The first hour's rows were signed again an hour later, and the second hour's were lost.

## The cause

A row in the repeated hour is placed by the row before it. Between such messages, that step back is exactly the one that the clocks make.

## The fix

If the last message overlapped the one before it, or ran backwards, the next is placed only by its own rows and the gauge's clock, as a new file is. Rows that cannot be placed are set aside behind a gap. To do so for all messages would have cost that hour to every logger that sends one row at a time.

Our first version judged the order anew from a message whose first row it had just set aside, and so still misplaced one hourly row.

## What a test of the fix found

One repeated message of a single row passed for an overlap, and cost both hours. Only messages of several rows count now, as `one_repeated_message_costs_no_row_as_the_clocks_go_back` shows. The very first overlap can still be misplaced, and so can overlapping downloads that are appended to one file. Both are the same rows as those of clocks that go back.

## The test

`messages_that_overlap_have_no_row_signed_in_the_wrong_one_of_two_equal_hours` failed before the change.
