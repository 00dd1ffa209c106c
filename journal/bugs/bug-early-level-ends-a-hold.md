# A level that was dated early ended a hold too soon

An independent test of [the fix for waiting rows](bug-rows-dated-by-a-later-line.md) found it, which that fix had brought in for files and named pipes.

**How it showed.** A gauge was stopped for 25 s in a flood. Its logger then wrote a low level and a comment. On real nodes, the gate said `clear` 5 s into a hold of 20 s.

**The cause.** The level got the date of the gauge's last look, and a gap only if that might be over a minute early.

**The fix.** Where the input's last write is over 10 s after that date, a level, flow or velocity has a gap behind it. That is the error which a paused gauge is allowed too. Rain keeps its minute. The same case now stays `alert`.

**What else was tried.** We first set one limit for all inputs, and ran the tests with 2 s for it. A pipe's gauge got a needless gap from seven quick kills, and a broker's from an absence of 15 s, which two tests forbid. Those inputs show no last write, so the gauge's own delays count against it. They keep their minute.

**What it costs.** A gap after an absence of 10 to 60 s, if a level waited with another kind of line or over 4 KiB behind it. A job that runs `--growing` that often on such a file gets one in each run.

**What is left.** Up to 10 s, or a minute in a pipe or at a broker. A row that came just after the last look leaves the same input, so only a gap at every restart would remove that. `known_issue_a_level_that_is_dated_early_does_not_stretch_the_step_to_the_next` shows it.

**Test.** `a_level_that_may_be_over_10_s_early_has_a_gap_behind_it_and_rain_only_after_a_minute` failed before.
