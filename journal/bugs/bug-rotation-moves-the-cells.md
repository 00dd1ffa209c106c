# The end of a row that a rotation had cut was signed

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A rotation cut `W1,4.30,0.4,12.6`, and 0.4 m was signed, with exit code 0.

## The cause

A line that may lack its beginning was doubted only if a value stood first. With places and no header, nothing counts the cells.

## The fix

It is also doubted if it has another width than the row before, and no time or condition to show that.

## The test

`the_end_of_a_row_is_doubted_if_only_its_width_could_show_that_its_cells_have_moved` failed before the change.
