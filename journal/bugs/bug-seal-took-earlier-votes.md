# `restore seal` took an earlier restore's votes for done

Status: fixed. An independent test of 7c0900c6 found it. 48088cfe did not have it.

**How it showed.** At a valley's second restore, the first one's vote files were still there. The command exited with 0, said to start the nodes, and had sealed nothing.

**The cause.** To be safe to repeat, it took votes for any change that the roster had as a repeat.

**The fix.** It is a repeat only if that change is the roster's last, and `change.toml` holds no other restore. A repeat says that nothing has changed, which is all the warning that there is if the new change is kept elsewhere.

**The test.** `the_votes_of_an_earlier_restore_seal_no_later_one`.
