# A clock that goes wrong in an outage raises no unsaved alert

Status: open, with the safe answer. [The fix for steadily wrong clocks](bug-wrong-clock-raises-no-unsaved-alert.md) left it.

A follower is handed a signed high reading with an old date. Either the clock has just been set back, or a stranger has kept a preview of an old flood. A rule that does not remember that flood gets the same in both.

We tried counting any unsaved reading that the rule does not remember, whatever its date. The expected failure passed, but both stories in which an old or misdated flood must raise nothing failed. Anybody could then sound a siren, so we took it out.

The test is `known_issue_a_clock_that_goes_wrong_in_an_outage_raises_an_unsaved_alert`.
