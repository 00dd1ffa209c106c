# `clear` is slow at a light follower beside a flapping gauge

Status: open, with the safe answer. A review of the tests found that `audit/edges/operators.py` had been given `--trust-clock` to stay within its 2.5 s.

The trial asks a full follower's gate and then a light one's, while a stolen key logs 30,000 readings. In its old form it took 3.3 to 3.8 s. Since [the fix for paused machines](bug-state-file-after-a-pause.md), each `clear` waits for a view from after its question. By the code, a light follower that has overspent its link draws a nonce only every 2.5 s.

To answer sooner would undo that fix, and to draw more often would break the budget of its link. We built neither.

The trial now asks in both ways. `alert`, the full follower and `--trust-clock` must meet the old limits. `clear` at the light follower is an expected failure, with a ceiling of 4.5 s.
