# The tests' broker dropped a part of a backlog

Status: mended. No refusal by CI is known to have come from it.

## How it showed

A search for unsteady tests held up the reader of each program's standard output for 1 s. `a_siren_hears_the_flood_behind_a_backlog_and_only_the_log_ends_it` and `an_export_that_catches_up_on_a_thin_link_gets_there_and_leaves_the_view_fresh` then failed in 4 runs of 4.

It needs no such help. On 8 busy cores, the second test's subscriber got only 7,885 of 9,001 entries in one run of two, and passed because the last was among them.

## The cause

The follower publishes 5,000 or 9,000 entries within seconds. Mosquitto drops messages for a subscriber that is 1,000 behind, and the message that the test awaits came at the end. The follower had sent them all.

## The fix

Both tests have a broker with `max_queued_messages 100000`, as those of far brokers had already. No assertion, limit or load has changed. With the reader held up as before, both passed in 3 runs of 3, and all 9,001 entries arrived.

A real siren that subscribes to every topic could lose an alert in the same way, so [the page on exports](../../docs/exports.md) now says how to avoid that.
