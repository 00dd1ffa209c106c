# An export lost an entry at a kill, if the follower might not read its file

An independent test of [our first mend](bug-export-after-half-a-line.md) led to it. A service manager opens the file with its own rights. After a kill within a write, the next entry was joined to half a line.

## The cause

The only way to find the last line's end was to read the file.

## The fix

Such a follower notes, before each write, between which two lengths it lies, in `BOOKMARK.export`. A restart that finds the file between them cuts it back.
The note is not synced. If it does not fit, as after a power cut, the follower ends whatever line there may be, with a `?` in CSV so that no cut value passes for a number. That can leave one broken line, and loses nothing.

To cut the file back to a length in the bookmark would be simpler, but would also cut what anybody else has appended.

## The test

`an_export_that_its_follower_may_not_read_loses_no_entry_at_a_kill`, in `cli/outlets.rs`.
