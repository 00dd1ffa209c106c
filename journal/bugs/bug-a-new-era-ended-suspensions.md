# A step back of the nodes' clocks ended every suspension

A test of the rules of this round found it. A gauge that read too low was `clear` again once the nodes' clocks had been set back by over a minute.

The cause was that a suspension's end is a log time, and every time of a later era sorts after it. `Suspension::runs_at` compares the seconds in that case, for the book, the page and the rules. [The decision](../decisions/unsure-statements.md) says why it then hides no reading.

The test is `after_a_step_back_of_the_nodes_clocks_a_suspended_gauge_can_alert_and_opens_no_gate`. The cost is that a suspension which had run out holds again for as long as the step, unless an officer resumes the gauge.
