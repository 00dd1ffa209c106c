# A rekeyed gauge was left out of its config until the next start

An independent test of the gauges read it in the code. The test below then showed it.

**How it showed.** A config named a gauge's new key, its roster's file was from before the rekeying, and the link was down at the start. The gauge failed once with "no sensor with this key", and the process ran on without it.

**The cause.** The key was looked up once, outside the loop that starts a failed gauge again.

**The fix.** For a gauge that is started again, an unknown key is now a failure like any other, and each try first asks the nodes, whose answers lead to the newest roster. A gauge that runs alone still ends at once, for its service manager to start.

**What it costs.** A key that is truly wrong is reported, and asked about, once a minute. The input is not read until the key is known, since a spool belongs to a sensor.

**Test.** `a_rekeyed_gauge_that_starts_on_its_old_roster_in_an_outage_is_not_left_out`.
