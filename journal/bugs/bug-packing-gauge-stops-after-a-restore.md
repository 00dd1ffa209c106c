# A gauge with `--pack` stopped saving soon after a restore

An independent test of the operator's tools found it, in eight gauges of eight. Their rows stayed in their spools until a restart.

**The cause.** To hand the lost numbers in first, the gauge drops all that is in flight. Its pacer still counted those entries. Nothing ever settled them, so it took the valley for stalled, and held new rows back for a fuller pack.

**The fix.** The pacer begins anew together with the client. No other place drops what is in flight. It costs nothing.

**Test.** `a_gauge_that_packs_goes_on_after_a_restore`, which failed before.
