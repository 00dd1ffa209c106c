# A flood waited behind a backlog that was throttled for its dates

## Who found it, and how it showed

An independent record of clients' requests found it. A gauge used half of its stated allowance. After an outage of 180 s, four idle nodes said `overloaded`, and the flood behind its backlog took 13 to 27 s, against 0.3 s. It took rows that came newest first, a gauge's clock that was ahead, or nodes whose clocks had stood still in a blackout.

## The cause

Each logged reading cut its gauge's savings to what could have been earned since that reading's date. One reading that looked young so destroyed them all.

## The fix

A node's steady clock knows how long the gauge has logged nothing. What that silence earned is kept for half as long again, and ten minutes at most, whatever the dates. With the whole length, each report of a regular gauge would have prolonged the last one's grace, and its thief would have found a day's savings.

An independent test of this fix still waited 19 s after a restart of the nodes or a change of the roster, which begin that clock anew. So for its first ten minutes a node goes by its books alone, whatever the dates. A thief could get as much before, by old dates. `such_a_backlog_also_passes_after_a_blackout_of_the_nodes` failed without that.

## What is left

A node whose clock has stood still sees a quick restart, and then readings that are dated ahead. A thief can show it just that. To believe those dates would bring back [a day's allowance for each restart](bug-allowances-renewed-by-a-restart.md), so that backlog still drains at its allowance until the clocks are set. It has an expected failure.

A further test had a misdated backlog throttled when its gauge returned over ten minutes after the nodes. That was [mended later](bug-late-backlog-after-a-restart.md).

## The test

`a_backlog_passes_at_once_though_it_comes_newest_first_or_from_a_clock_that_is_ahead` failed before the change. `what_a_silence_has_saved_is_gone_ten_minutes_after_it` guards the other side.
