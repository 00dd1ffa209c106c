# One hung archive held up every old receipt

An independent test paused one of two archives, and handed a dropped entry in again. Each node said `overloaded` after 5 s, though the other archive was sound.

A node asked all archives where a number is, and waited for the last answer, since a gap may overlap an earlier entry and only the earliest counts. But a reading is always the first entry to cover its number. So the node now goes on as soon as any archive has shown it one, and waits for all only if it is shown a gap.

Each archive that answers may now send the piece, where one did before. The receipt of a dropped gap still waits for a hung archive.

`an_archive_that_hangs_holds_up_no_receipt_that_the_other_can_give` failed before the change.
