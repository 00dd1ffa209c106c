# An unknown unit passed for the declared one

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A header changed from `(ft3/s)` to `(kcfs)`, and 1,274 m³/s were signed as 1.27.

## The cause

Brackets may hold anything, such as a probe's name. So once a `unit` was declared, any unknown text passed.

## The fix

The gauge remembers for which values the input has named the declared unit. An unknown text in that place is then refused. Nine more units are also known to contradict a declaration from the first row on.

To refuse every change of an unknown text would have stopped a gauge whose header has its probe's serial number. Our first draft remembered it by kind alone, and would have refused `450 cm` under `(probe A)` from the second row on.

## What a test of the fix found

The memory outlived a change of the declared unit. It now names that unit, as `a_newly_declared_unit_vouches_for_an_unknown_text_again` shows.

## The test

`an_unknown_unit_does_not_take_the_place_of_the_declared_one` failed before the change.
