# A second offer in an empty folder lost its note

Status: fixed. An independent test of 7c0900c6 found it.

**How it showed.** A node with no folder made an offer. An empty folder then appeared, as a killed `restore node` leaves one. The node refused the change that was made from its next offer, after the holders had signed.

**The cause.** The note lies beside the folder while that is blank. The offer wrote it there, and then opened a store in the folder, so the vote looked for it inside.

**The fix.** An offer that opens a store writes its note inside.

**The test.** `a_second_offer_holds_though_an_empty_folder_was_made_after_the_first`.
