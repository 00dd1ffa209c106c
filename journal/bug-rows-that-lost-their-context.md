# Three inputs were read by a context that no longer held

An independent test of the gauge found them, on real nodes. Each ended with exit code 0.

| How it showed | Cause | Fix |
|---|---|---|
| A rotation cut `W1,4.30,0.4,12.6`, and 0.4 m was signed | A line that may lack its beginning was doubted only if a value stood first. With places and no header, nothing counts the cells | It is also doubted if it has another width than the row before, and no time or condition to show that |
| With `skip_lines = 2`, each rotation by copy lost two rows of rain | Only a dated row ended the skipping | A line that reads as a row is set aside, with a gap, where an earlier input had words |
| A logger went from inches to millimetres, and 245 mm were signed | The counter's last total outlasts a change of unit | It begins anew, with a gap, if the new total is nearer to the converted old one than to the old one |

Our first fix for the counter forgot the total at any change of unit or scale. An existing test refused that, and rightly: an owner who corrects a bucket's size must lose no step.
The skipped line is set aside and not signed, since a new title may be a bare number. The first input of a spool has nothing to be compared with, and is skipped as declared.

The last three tests of `decode/tests/places.rs` failed before the change.
