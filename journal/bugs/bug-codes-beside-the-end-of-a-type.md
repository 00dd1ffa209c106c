# 65534 was signed as a low river

**Found by** an independent test of 48088cfe, on four real nodes.

## How it showed

A sensor that looks down sent 65534 mm for no echo. That was signed as -60.334 m, which ended the alert at 4.8 m. Over Modbus, 0x80000000 became a flow.

## The cause

The list of codes had only the very ends of 16 bits.

## The fix

The decoder takes the last 8 numbers at each end of a signed type of 16, 24 or 32 bits, and the last 16 of an unsigned one, for codes. For a sensor that looks down it ignores the decimal point, since a payload's decoder may have made metres of the code. The list in `tidewatch-proof` is unchanged, because rules judge signed values by it, and a change there would change their documents.

A `range` in the examples was not taken: a station list overrides the offset, and the range would then refuse true floods. The ends of 8 bits were not taken either, since 254 cm is a common level.

## Test

`a_number_at_an_end_of_its_type_is_a_failure_code`.

## What it costs, and what is left

A true value among those numbers is skipped behind a gap, unless it is `genuine`. A signed register's -1 cannot be told from a level of -1 mm.
