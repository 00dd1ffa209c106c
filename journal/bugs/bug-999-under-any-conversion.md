# The failure code 999 was signed under any conversion

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A sensor that looks down on the water drowned at 4.5 m, and printed 999. With its scale and offset that was signed as -4.79 m, and the gate went from `alert` to `clear`.

## The cause

A level in millimetres truly passes through 999, so we had exempted that code. But the exemption held for every unit, scale and offset.

## The fix

999, 999.9 and 999.99 are believed only if the value before them was between 900 and 1,100, as a counter's are judged by its last total. With no value before, they are believed only in a unit as fine as millimetres.

To exempt millimetres alone was simpler. It would still have signed 0.999 m straight after 4.5 m, and would have skipped every true 999.9 hPa of a pressure sensor. To exempt nothing would have made a river that rests at 999 mm silent.

## What it costs

A true leap of over a tenth to exactly 999 is skipped and named, until the value moves. A sensor that fails while it stands near 999 is wrong by a tenth at most, and gives the same rows as a river that has moved to 999.

## What a test of the fix found

We had kept the last value by kind, so a second level vouched for the first, or spoke against it. It is now kept for each place, as `each_instrument_passes_through_999_by_its_own_values` shows.

## The test

`a_conversion_lets_999_pass_only_where_the_values_come_near_it` failed before the change.
