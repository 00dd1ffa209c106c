# A disk that had turned up could not be copied, if its node had died

**Found by** a second test of [the fix for found disks](bug-found-disks-passed-by-their-size.md), which caused it.

**How it showed.** A node was killed under load, the valley was restored without its last readings, and its disk turned up. `archive copy --from-node` refused the folder as not stopped cleanly, and advised starting and stopping its node. That start ended with "the log has forked", and the copy was refused again. So the manual's way to the lost readings failed for just the disks that get lost.

**The cause.** Only a start replayed the journal for that command. A log that lacks a closing stops its node before that, unless its last checkpoint is shorter than the closing, as it was in the first tests.

**The fix.** The command replays the journal itself, by the code that `restore offer` uses. It writes nothing to a folder whose log is whole.

**The tests.** `the_lost_readings_are_copied_from_a_found_disk_that_has_them_only_in_its_journal`, and `a_killed_nodes_log_is_copied_only_with_what_its_journal_holds`, which accepts no refusal any more.

**The cost.** None was found.
