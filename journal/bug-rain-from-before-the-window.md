# Rain from before a window raised false alerts

An independent test of the clients found it, on default settings. Under a rule of 30 mm in an hour, hourly rows of 16 mm gave "32 mm", and one lost row among quarters of 7 mm gave "35 mm". A counter in drizzle that was unheard for two days gave "48 mm".

## The cause

A row's rain was spread over the time since the row before only if that was within `silent_after`, with no gap between. Otherwise it counted whole, even from a row at the window's very start. That is the safe figure for `clear`, but alerts used it too.

## The fix

Toward an alert, such rain is spread over the whole step, or over one period if it follows a gap. With no known period, only a row at the very start is left out. The figure for `clear` is as it was. This is part of version 6 of the rules.

We first spread a gauge's very first row over its learned period too. Two stories of true floods lost their alerts, so only the roster's period does that.
To have the gauge share a counter's step out over invented rows would make the log false for other readers.

## What it costs

A cloudburst in the one row that ends a silence leaves the log of a counter's drizzle. It gives `unknown` and no alert, unless more rain, a gap or the missing rows show it. We judged counters that go unheard to be far more common.
One older story had such a row, and now has enough rain for either reading.

## The tests

`crates/rules/tests/cases/window_starts.rs`, and the model in `rivers.rs`.
