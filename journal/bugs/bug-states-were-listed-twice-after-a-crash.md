# Sensors' states were listed twice after a crash

Status: fixed. An independent test of 48088cfe suspected it from the code.

**The cause.** Nothing cuts the files of states back when a crash loses the log's end. The log then passes the same marks again, and `UnwrittenStates::write` appended their states, so that the list could be out of order. Readers take it to be sorted, and could pick a mark that was not the nearest. Every proof was still true, but longer than it need be.

**The fix.** States go behind the last earlier ones, and so over their own copy. It costs nothing.

**The test.** `states_that_are_written_again_keep_their_order`.
