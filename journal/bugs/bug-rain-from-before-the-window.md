# Rain from before a window raised false alerts

An independent test of the clients found it, on default settings. Under a rule of 30 mm in an hour, hourly rows of 16 mm gave "32 mm", and one lost row among quarters of 7 mm gave "35 mm". A counter in drizzle that was unheard for two days gave "48 mm".

## The cause

A row's rain was spread over the time since the row before only if that was within `silent_after`, with no gap between. Otherwise it counted whole, even from a row at the window's very start. That is the safe figure for `clear`, but alerts used it too.

## The fix

Toward an alert, such rain is spread over the shortest of the gauge's last 16 steps, or over the roster's period if that is shorter. The figure for `clear` is as it was. This is part of version 6 of the rules.

We first spread a gauge's very first row over its learned period too. Two stories of true floods lost their alerts, so only the roster's period does that.
A further test lost the alert of one wet row among zeros that were six hours apart. So a row counts whole until a later one shows the pace, unless it is just one roster's period after the last.

## The counter's case was undone

We also spread a row over the whole silence before it, unless a gap lay between. A test of this fix then had a logger that leaves out most of its zeros. Each storm lost nearly all of its first row, and 42 mm in 45 minutes raised no alert.
The counter's false alert also came back by three other ways. A missed alert is worse than a false one, so we took that out.

A counter's drizzle over two days, and a cloudburst that ends two silent days, leave the same log. Only the gauge knows which it is, and a reading has no field for that. To share the step out over invented rows would make the log false.
That is `known_issue_a_counters_drizzle_over_a_long_silence_raises_no_alert`.

## The tests

`crates/rules/tests/cases/window_starts.rs`, and the model in `rivers.rs`.
