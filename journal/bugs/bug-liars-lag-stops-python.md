# One liar's lag stopped Python's `submit`

An independent test of `48088cfe` found it. A node that answered with `"lag_ms": NaN` made the client spin, ask no other node, and time out beside three correct ones.

## The cause

Python's JSON takes `NaN`, and `max` and `min` keep it. It became the client's timeout, and no comparison with that is ever true.

## The fix

An answer is invalid unless its lag is an unsigned integer of 64 bits.

## The test

`test_an_answer_whose_lag_is_no_count_of_milliseconds_is_not_taken`.
