# A clock that was set forward as an outage ended gave `clear` in a flood

The rules' oracle found this in 1 of 20,000 worlds. A clock that was 29 s behind was set right in the last seconds of an outage, and a window of 40 s lost its foot.

We first took it for something that no log shows. But the log did show that the clock was 29 s behind before the outage, and right after it. `Gain` forgets a delay one window after the log time at which it was last seen, and the leap of log time used up that whole window at once. It thus assumed that the clock was set right as the outage began.

A silence of over the gauge's limit now ages a delay by only one period, or 10 s. The test is `a_clock_that_steps_forward_as_an_outage_ends_cuts_no_window_short` in `crates/rules/tests/oracle`. We have not tried it on real nodes.
The same 20,000 worlds then had no `clear` in a flood, and 95.007% of their calm answers were `clear`, as before. Another 20,000, from the seed 9,000,000, had none either. Each set had 3 worlds with a false alert, as the first had before.

A clock that both falls behind and is set right within one outage leaves no trace, and still shortens a window.
