# A file in another encoding vanished without a word

Status: fixed.

An independent test gave a gauge that was declared as UTF-16 a later export in UTF-8. It logged none of three rows, and exited with 0.

Read as UTF-16, such a file is one line of Chinese letters. It has no digit, so it passed for a title.

A record is now refused if its byte order mark contradicts the declaration, or if its bytes have digits and its text as UTF-16 has no ASCII at all. The second test covers files with no mark.
We weighed obeying the mark for the whole input. But noise of `FF FE` as a serial port opens would then turn that port into UTF-16 for good.

It costs an exit code of 1 for a file with UTF-8's mark under a declaration of `windows-1252`. Its rows are still read.

`a_file_in_another_encoding_than_the_declared_one_is_refused` failed before.
