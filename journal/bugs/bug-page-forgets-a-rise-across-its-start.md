# The page forgets a rise that began just before what it reads

Status: open, for lack of time. An independent test of the readers found it.

A gauge gave ten readings, of which the very last was high, and drowned. A page that was first opened later said `unknown` for its rise or sum, while a gate said `alert`. The part of the log that the node's rules read began within that gauge's last window.

`seeds` in `crates/node/src/http/river/rules.rs` takes only gauges whose last reading lies before that start. One whose last reading lies just after it gets no [lead-up](bug-page-forgets-a-drowned-gauges-rise.md), so the rules see too little of its window.

No fix has been tried. One would fetch the lead-up for each gauge whose last window reaches back over the start.

The expected failure is `known_issue_the_first_look_finds_a_rise_that_began_just_before_what_it_reads`.
