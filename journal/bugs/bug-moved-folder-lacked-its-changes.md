# `accept-move` passed a copy without its changes of the roster

Status: fixed. An independent test of 7c0900c6 found it.

**How it showed.** All nodes were moved in one stop, with copies that lacked `change.N`, and with the first roster in their files. The valley then said `Catching up: 100%` until a node was given the newest roster.

**The cause.** The command checked only the log's entries.

**The fix.** It refuses a folder whose log has passed a change that neither the folder nor the node's roster has, while the old folder is still there to copy from.

**The test.** `a_moved_folder_that_lacks_a_change_which_its_roster_lacks_too_is_refused`.
