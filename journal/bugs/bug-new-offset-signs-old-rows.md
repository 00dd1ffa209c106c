# A new offset signed old rows again, as a flood

## Who found it, and how it showed

An independent test of 48088cfe found it on real nodes. A sensor was raised by 2.5 m and its `offset` changed. The next download overlapped, 59 rows were signed again 2.5 m too high, and an alert went out.

## The cause

The spool knew a value by its digits after conversion.

## The fix

The spool keeps its last 16 conversions. A value that differs from the stored one is turned back into the logger's digits, and is a repeat if an earlier conversion makes the stored value of them.

To store the digits with each row was the first plan. It would have taken a third more room for every row, and done nothing for the spools that exist. Those noted no conversion, so their rows are known again if one linear map explains three in a row. One or two that differ may be corrections or not, and are set aside.

## What it costs

Among the rows that an earlier release stored, three corrections in a row by one amount pass for a new offset, and a correction that comes with no neighbours is set aside.

## The test

`no_row_is_logged_again_under_another_offset_scale_or_unit_and_each_correction_is` changes the conversion at random. `a_spool_of_48088cfe_drains_its_import_and_knows_its_rows_again_under_a_new_offset` uses a recorded spool.
