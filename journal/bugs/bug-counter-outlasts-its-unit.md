# A change of a counter's unit was signed as rain

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A logger went from inches to millimetres, and 245 mm were signed, with exit code 0.

## The cause

The counter's last total outlasts a change of unit.

## The fix

It begins anew, with a gap, if the new total is nearer to the converted old one than to the old one.

Our first fix forgot the total at any change of unit or scale. An existing test refused that, and rightly: an owner who corrects a bucket's size must lose no step.

## The test

`a_counter_begins_anew_in_another_unit` failed before the change.
