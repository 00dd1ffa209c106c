# A11. Clocks that are ahead, an unsynced export, and Python's `follow`

Status: fixed.

Clocks that are wrong by over a minute for good are [A13](bug-a13-silent-gauges-and-wrong-clocks.md).

## How it showed

All four are of `01c2cc0`.

1. With `silent_after = "5s"`, a gauge whose clock was 50 s ahead was `clear` 45 s after its last reading. For one that was 80 s ahead, a running follower said `unknown` and a restarted one `clear`.
2. A follower's clock was a day ahead at its first start with `--from end`. After it was set right, and after a restart, every rule was `unknown` for that day, and blamed the gauge.
3. By reading, a power cut could leave a hole in an export to a file.
4. Python's `follow` raised `TimeoutError` in a healthy valley at rest, with a `timeout` of 10 s.

## The cause

1. A reading's age was counted from the gauge's own time.
2. The time before which no reading is believed came from the follower's clock, and could only rise.
3. The bookmark was synced, and standard output was not.
4. A valley at rest seals every 20 s unless a node is challenged, and Python never challenged one.

## The fix

1. The age counts from the reading's arrival if that is earlier. A follower that is behind cannot know the arrival, so it takes the time at which its view was last complete, and at most a minute off the reading's own time.
2. That time comes down to the present when it is over a minute ahead and a gauge's reading bears the follower's clock out. A clock that only jumps back, while the gauges go on, lowers nothing.
3. If standard output is a regular file, it is synced before each bookmark. A sync that fails stops the follower.
4. `follow` challenges its node once it has waited a quarter of its patience.

## The test

Each fails without its fix.

1. `a_gauge_whose_clock_is_ahead_is_believed_for_no_longer` in `field/tests/rules.rs`, and `a_follower_that_catches_up_believes_a_gauge_whose_clock_is_ahead_for_no_longer` in `cli/gates.rs`.
   The first case was run again on real nodes, and all three followers' answers were `unknown`.
2. `a_follower_whose_clock_was_ahead_goes_on_once_it_is_set_right` in `rules.rs`. The first case was run again with a real follower whose clock was a day ahead: `01c2cc0` stayed at `unknown`, and the new program was `clear` from the second reading on.
3. `the_bookmark_passes_no_entry_that_is_not_synced_to_the_file_of_the_export` in `cli/mishaps.rs`, with a file that takes no sync. No power was cut.
4. `test_following_a_valley_at_rest_does_not_time_out`, which is the first case.

## Attempts to break it

A second reader (a model) only read these fixes, and ran their tests again. Lowering the time as soon as the clock is behind it was weighed for 2, and not taken: a board that boots in 1970 would forget what it had heard.

## What it cost

After a start or a stale spell, a rule with a short `silent_after` may be `unknown` until each gauge's next reading. An export to a file costs a sync every 5 s. A Python follower keeps a resting valley sealing, as `tidewatch follow` does.
