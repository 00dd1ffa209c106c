# A clock that goes wrong in an outage raises no unsaved alert

Status: open, with the safe answer. [The fix for steadily wrong clocks](bug-wrong-clock-raises-no-unsaved-alert.md) left it.

A follower is handed a signed high reading with an old date. Either the clock has just been set back, or a stranger has kept a preview of an old flood. A rule that does not remember that flood gets the same in both.

We tried counting any unsaved reading that the rule does not remember, whatever its date. The expected failure passed, but both stories in which an old or misdated flood must raise nothing failed. Anybody could then sound a siren, so we took it out.

## A second try, which was undone

The two do differ, in their numbers. We had set those aside since a follower that has just started knows none, but most followers have run for weeks. One that has had a fresh view and has read an entry of the gauge knows its last number. A reading above that is one that the rules have yet to meet, so it is judged as if it were saved on its arrival. A stranger can then only bring forward an alert that the log would raise too.

Only the gauge's newest reading can raise the alert, so a backlog whose flood is over raises none once its end is known. No date can show that the log has reached such a reading, so only its number ends the alert.

It costs a further copy of a gauge's window while its clock is wrong. A high row in a backlog whose end has not come raises an unsaved alert, where the gate said `unknown`. A follower that starts in the outage still misses the flood, since the bookmark has no numbers.

Its tests were `a_clock_that_goes_wrong_in_an_outage_raises_an_unsaved_alert` for a level, a rise and a sum, and `a_flood_under_a_clock_that_jumps_in_an_outage_is_known_by_its_number` on real nodes.

It worked, but P111 promises that unsaved readings raise nothing once they are old, and the change had to reword that. So we took it out, and keep [the patch](../decisions/unsaved-by-number.patch). The open bug's test is `known_issue_a_clock_that_goes_wrong_in_an_outage_raises_an_unsaved_alert`.
