# One GET with no login killed a node

An independent test of `48088cfe` found it. A request for a series with the step `18446744073709551615s 1000ms` aborted the node, so four requests stopped a valley of four. The same text in a rule aborted a follower.

## The cause

`humantime` 2.4 checks its sums for overflow, but lets the nanoseconds reach exactly one second, and `Duration::new` then carries that into seconds which are full. Release builds aborted at any panic, on any thread.

## The fix

`duration::parse` gives the library one term at a time, adds them itself, and refuses more than 10,000 years. That bound also ends the panics of `Instant + Duration` behind options such as `--wait`.
A panic in a client's work now ends only that work: see [the decision](../decisions/what-a-panic-ends.md).

## The tests

`a_length_of_time_that_overflows_is_refused_and_stops_no_node` fails on `48088cfe`. `no_sum_of_extreme_terms_panics_…` tries 200,000 texts against the library. `no_extreme_number_in_a_text_breaks_its_target` puts the ends of each integer type into every number of every fuzz target's texts.
