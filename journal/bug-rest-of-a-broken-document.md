# A line of a broken JSON document was signed as a row

Status: fixed, unless the document breaks in its first three lines.

Our own notes on declared inputs had this as a limit. A document with `NaN` in it was refused as far as that line, and its other lines were then read one by one. A last item such as `{"level": 2}` was signed without the unit or the series that stood above it.

The decoder now follows the brackets to the document's end, with the scanner that it had for documents that are too long, and sets those lines aside. A value that follows another with no comma shows that the document was broken off, so the next one is read.

It costs ten bytes of state while such a document lasts. `no_part_of_a_broken_document_passes_for_a_row` failed before.

## What is left

A fault in the first three lines is taken for a JSON line that was cut short, since whole rows follow that. An expected failure shows it. To look ahead for a closing bracket is untried.
