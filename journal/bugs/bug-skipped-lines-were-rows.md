# Rows were skipped as titles after a rotation by copy

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. With `skip_lines = 2`, each rotation by copy lost two rows of rain, with exit code 0.

## The cause

Only a dated row ended the skipping.

## The fix

A line that reads as a row is set aside, with a gap, where an earlier input had words. It is not signed, since a new title may be a bare number. The first input of a spool has nothing to be compared with, and is skipped as declared.

## The test

`a_row_in_the_place_of_a_skipped_title_is_set_aside` failed before the change.
