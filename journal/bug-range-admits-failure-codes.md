# A `range` that was meant to narrow lets a failure code pass

An independent test of the clients found it on real nodes. Under `unit = "mm", scale = -1, offset = 10, range = [-1, 12]`, 9999 was signed as 0.001 m, and ended an alert. It is open.

**The cause.** A `range` that holds a code's result is the documented way to say that the code can be true. An owner who only wants a narrower range writes the same.

**What was weighed.** To skip codes under any range would silence a river that rests at 9,999 mm, with no way left to allow that, and `decode/tests/values.rs` demands the opposite. A key of its own would be a feature. Judging each code by the value before it, as for 999, was not tried. The guide now says what a range does to codes.

**Test.** `known_issue_a_range_that_only_narrows_lets_no_failure_code_pass`.
