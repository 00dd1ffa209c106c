# A name meant the wrong gauge

An independent test of `48088cfe` found three cases. After a name had passed to another gauge, `history`, `evidence` and `tail` answered for the old one, with the exit code 0. Where stations are named by numbers, `evidence RULE` refused an id that nobody had typed, and `roster revoke 2` chose the gauge that was named 2.

## The cause

A newer roster was asked for only if the name was unknown. `evidence` wrote a rule's gauges as bare ids, and the roster's commands put a name before an id.

## The fix

Names are looked up after the reader has asked for a later roster. A rule's gauges are written as `+ID`. The roster's commands refuse a number that could mean two, as the other commands do.

The same test saw that `history | head` lost the exit code 3 and its warning, since a closed pipe ended the command first. That is mended too, and has no test of its own.

## The test

`a_name_means_its_present_gauge_and_a_number_never_means_two`.
