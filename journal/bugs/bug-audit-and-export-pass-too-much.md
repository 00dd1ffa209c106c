# `audit` passed an edited receipt, and `export` an emptied archive

**Found by** an independent test of the operator's tools, as two leads.

`audit --receipt` used only the receipt's seal, so one with another entry in it passed, as if the copies held that entry. It now checks the path to the seal too.

`archive export` printed nothing and exited with 0 if the storage listed no segments, as a faulty bucket can. An archive gets its first roster with its first segment, so one that has the roster and no segment is now an error.
A listing that lacks only the newest segments still looks like a shorter archive.

`copiers::an_edited_receipt_and_an_emptied_archive_are_not_passed` failed on the old program, for both.
