# Six tests rested on the order of a program's two outputs

Status: mended. No refusal by CI is known to have come from it.

## How it showed

A search for unsteady tests held up each of the harness's two readers in turn, for 150 ms and then for 1 s, and ran all tests of the commands. With standard error held up, two tests failed at 150 ms, and four more at 1 s.

## The cause

A program's standard output and standard error each have a thread that adds their lines to one list. `wait_for` looks only behind the last line that was waited for. So if "listening" was read late, a "saved number 3" that had followed it stood before it, and was never found. One test likewise expected a warning to be there as soon as a later receipt was.

## The fix

Those tests now use `wait_until_said`, which finds a line wherever it stands. They require the same lines. Only the order between the two outputs is no longer asked for, which the harness could never see.

One pipe for both outputs would keep the order, but lines that are written in pieces could then mix. A place for each output would let other tests match an old line.

## The tests

- `a_broker_that_crashes_back_to_an_old_state_doubles_no_row_and_leaves_a_gap`
- `rain_that_a_brokers_full_queue_has_dropped_leaves_a_gap`
- `a_running_gauge_logs_lost_rows_without_times_again_before_those_that_have_waited`
- `a_gauge_whose_token_has_lapsed_goes_on_after_a_restore`
- `no_message_is_lost_while_the_gauge_or_the_broker_is_away`
- `messages_that_are_far_too_long_are_named_and_stop_no_others`
