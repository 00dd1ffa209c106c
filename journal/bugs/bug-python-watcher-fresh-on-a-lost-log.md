# A liar could keep Python's `watch` fresh on a lost log

## Who found it, and how it showed

We found it by looking in Python for [the light follower's mistake](bug-light-follower-skips-its-proofs.md). All machines were put back, and a flood was then saved. A stand-in for a liar had the nonce sealed by that valley, and answered each step from the lost log. `watch` gave a current view without the flood.

## The cause

A watcher that is behind gets its proof of freshness and its entries in separate answers, and nothing tied their two seals to one log.

## The fix

It asks for the consistency proof between them, before it gives the view its `as_of`. If no node has one, it times out. That is one more request each time that it has had to catch up, and none while it is level. The follower in Rust avoids that request for the sake of thin links. This package opens a connection for each request anyway, so it takes the exact way.

## What is left

An independent test found the same mistake in `history` and `last_number`, and in the command `history`. [Each now asks for the same proof](bug-lost-logs-history-passes-as-current.md).

## The test

`test_a_liar_passes_no_lost_log_off_as_fresh_to_a_watcher_that_was_behind` failed before the change.
