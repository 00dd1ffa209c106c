# A sum stayed high by a value that an edit had made invalid

Status: mended as far back as an edited rule reads, which is at least 50,000 entries. We knew it as what [the fix for levels](bug-invalid-value-stays-high-through-an-edit.md) had left.

## The cause

No `valid` bounds a sum, so the bookmark's figure was taken over. The edited rule read the invalid value again, and took it for a gap. That left the gauge in doubt, and an inherited flood outranks doubt.

## The fix

While it reads the log again, a rule notes which of the readings behind its inherited figures are invalid. It drops such a figure if it has read all of that figure's readings, since it then knows by itself whether the valid ones make a flood. This holds for rises too. The alert still gets its all-clear.
The gate says `alert` until that reading is through.

## What is left

Further back there is only the bookmark. One row of 327.67 mm, and four valid ones in one minute that add up to as much, leave the same figure and the same cited index. To drop both would forget a true flood, so both stay high.
To read back that far would keep all edited rules waiting, and for nothing if the entries are dropped. We did not build that.

## The tests

`a_sum_that_is_read_again_stays_high_only_by_the_values_that_are_still_valid`, in `cli/rule_changes.rs`, failed before. The rest is `known_issue_no_sum_stays_high_by_a_value_that_an_edit_has_made_invalid`.
