# A `scale` with no `unit` signed a replaced logger's values in the wrong unit

**Found by** the list of known bugs of 48088cfe, from the manual's own limits.

## How it showed

Under `scale = 0.001`, a header went from millimetres to centimetres. A flood of 400 cm was signed as 0.4 m.

## The cause

A scale converts from whatever the input is in, so no unit was expected, and none was compared.

## The fix

The decoder remembers the first unit that the input names beside a value or in its header, and refuses another until the scale or the unit is declared anew.

## Test

`a_scale_without_a_unit_holds_for_the_first_unit_that_the_input_names`.

## What it costs, and what is left

A unit that the input does not name, or names in another language, is still not checked. To demand a `unit` for every declared value was not taken. It would stop every gauge whose declaration follows the manual of 48088cfe, and an owner who writes `m` by rote is no safer. That is `known_issue_a_value_whose_unit_is_named_in_another_language_is_not_signed`.
