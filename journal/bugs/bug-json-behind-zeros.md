# The JSON line behind a power cut's zeros was lost

Status: fixed.

An independent test put 40 zeros in a file of JSON lines. The next line was taken for a header, and its rain got no gap.

Zeros were taken off only after the format had been chosen by the first letter. They now go first, and the search for a document's end passes them as blanks. It costs nothing.

`json_behind_the_zeros_of_a_power_cut_is_read` failed before.
