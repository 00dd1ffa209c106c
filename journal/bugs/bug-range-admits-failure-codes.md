# A `range` that was meant to narrow let a failure code pass

An independent test of the clients found it on real nodes. Under `unit = "mm", scale = -1, offset = 10, range = [-1, 12]`, 9999 was signed as 0.001 m, and ended an alert.

**The cause.** A `range` that holds a code's result is the documented way to say that the code can be true. An owner who only wants a narrower range writes the same.

**The fix.** A converted code is judged by the value before it, as 999 is. It is skipped if the last value in the range was over a tenth of the code away. A skipped value is not remembered, so a run of codes stays skipped, and a glitch outside the range does not silence a river that rests at 9,999 mm. The independent test's gate now stays at `alert`, as in its control.

The one bit that is kept for 999 cannot say which code was near. So the last value is a new field in the part of the decoder's state that can grow with no new version. To keep it for every value would have taken 1,439 bytes of the state's 1,408, so it is kept for six.

**What was weighed.** To skip codes under any range would silence a river that rests at 9,999 mm, with no way left to allow that. A key of its own would be a feature. Rain is not judged, since it truly leaps. Nor is a value without a conversion, whose owner has written a range around the code itself.

**What it costs.** A true leap of over a tenth to exactly a code is skipped and named, until the value moves. The state grows by up to 40 bytes.

**What is left.** A code still passes with no value before it, also just after an upgrade, and after a value within a tenth of it. A true river gives the same rows. It also passes as rain, without a conversion, and from a seventh value.

**Tests.** `a_range_lets_no_converted_value_leap_to_a_failure_code` begins with the case of the former expected failure. `a_range_lets_a_river_pass_through_a_failure_code_and_rest_at_it` holds the documented use. `known_issue_a_range_that_only_narrows_lets_no_failure_code_pass` now shows a code that comes first.
