# A lost spool dropped a counter's step with no gap

An independent test of the clients found it on real nodes. 31 mm fell in 15 minutes, the log got 16, and the gate said `clear`.

**The cause.** A counter's first total only sets its base. That gave no gap, since a new spool took its gauge for one that had never logged rain.

**The fix.** A new spool with a counter of rain signs a gap if its sensor has any entry in the log. The gap is committed together with that number.

**What was weighed.** A gap for every new spool would put levels in doubt too, whose missing rows the rules see by their dates.

**What it costs.** One needless gap if the input brings all the old totals again, or the key had only signed a trial.

**Test.** `a_lost_spool_leaves_a_gap_for_its_counters_step` failed without the fix. The independent test's gate now says `unknown`.
