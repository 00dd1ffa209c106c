# Rain that was null, or lay under a power cut's zeros, left no gap

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A sum was too low, and nothing showed it.

## The cause

Neither counted as a loss.

## The fix

Both do. An empty cell still does not, since kinds may be measured at different times. At first we took each lone empty cell for a loss, against the guide, and an independent test got gaps all day where only the rain column is read.

The model of a logger had zeros that hid no row, and forbade a gap there. Those are the same bytes as zeros that hide some, so it now demands a gap at just those places.

## The test

`rain_that_is_null_or_lies_under_a_power_cuts_zeros_leaves_a_gap` failed before the change.
