# The end of a broken document was signed as a row

## Who found it, and how it showed

It was an expected failure of our own, since it has a twin with the same bytes. We had stopped there, but a twin is a reason to choose the safe reading, and we had chosen the other. A document in feet had `NaN` on its second line, and its last row was signed as metres.

## The cause

A fault in the first three lines was taken for a JSON line that was cut short.

## The fix

The rest is refused, unless the next line begins as the broken one did.

Refusing whatever follows any open bracket was simplest. It costs a true row after each line that is cut at a colon or a comma, and all rows of a CSV with trailing commas once noise has put `[` at a line's start. A row that is cut short begins as its siblings do, and a document's wrapper does not, so that decides.

## The test

`no_part_of_a_document_that_breaks_in_its_first_lines_passes_for_a_row` failed before the change. `a_json_line_that_is_cut_anywhere_costs_no_other` guards honest lines.
