# A row with two units was signed in the last

## Who found it, and how it showed

An independent test of loggers' formats left it as a lead. A row with `"unit":"ft","unit":"m"` was signed in metres, with exit code 0.

## The cause

Doubled names were checked only on the way to a value.

## The fix

A doubled unit sets the row aside.

## The test

`a_row_with_two_units_of_one_name_is_set_aside` failed before the change.
