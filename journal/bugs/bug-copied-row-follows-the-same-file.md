# A copied row of the list had two gauges sign one logger's file

An independent test of `48088cfe` found it. A row that kept its `follow` gave two gauges the same readings, which would agree with each other in a rule.

## The cause

Only pipes were checked for a second reader, since gauges may take different columns of one file.

## The fix

Two rows with the same `follow` and declaration are refused, unless a table in the config declares something for one of them. Their offsets do not tell them apart.

## The test

`a_copied_row_is_refused_unless_it_reads_its_own_part_of_the_file`.

## The cost

A list that does this on purpose needs a second declaration.
