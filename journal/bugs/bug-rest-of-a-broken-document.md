# A line of a broken JSON document was signed as a row

Our own notes on declared inputs had this as a limit. A document with `NaN` in it was refused as far as that line, and its other lines were then read one by one. A last item such as `{"level": 2}` was signed without the unit or the series that stood above it.

The decoder now follows the brackets to the document's end, with the scanner that it had for documents that are too long, and sets those lines aside. A value that follows another with no comma shows that the document was broken off, so the next one is read.

It costs ten bytes of state while such a document lasts. `no_part_of_a_broken_document_passes_for_a_row` failed before.

## A document that begins as its rows do

An independent test gave it `{"level": NaN, "unit": "ft", "rows": [` and then `{"level": 2}`, which was signed as 2 m. A line that the next begins like was taken for a row that was cut short.

A row that is only cut has no fault before its end, and the parser can say so. Nor does the gauge take it for one if it ends where an object's list has its next item, since that is how a document looks. `no_part_of_a_broken_document_that_begins_like_its_rows_passes_for_one` failed before.
So a row that is cut just there costs the next row too, which is set aside. To look ahead for a closing bracket would hold a live row back until the one after it.
