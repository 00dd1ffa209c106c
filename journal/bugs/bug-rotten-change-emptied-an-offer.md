# One rotten bit in a change left a journal out of a restore

Status: fixed. An independent test of 7c0900c6 found it.

**How it showed.** One bit of `change.00000001` was flipped on the last disk. `restore offer` exited with 0, and the restore lost all 300 readings that the disk had in a sound journal, or 102 of them with a second disk.

**The cause.** A damaged change counts as missing, since peers have it. The offer took its roster from the folder's changes alone, and under that older roster it passed over every record as being of another epoch.

**The fix.** The log decides which changes are in force. An offer, and a copy from a stopped node, take each further change of the given roster whose closing the log has, and replay the journal again under it. If the log has gone further than any change that they know, they refuse, and ask for the newest roster.

**What is left.** If the given roster is old as well, and the log's checkpoint has not passed the damaged change, nothing shows that there was one.

**The test.** `a_change_that_has_rotted_in_a_folder_costs_its_offer_nothing`.
