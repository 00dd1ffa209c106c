# A level that is signed in doubt raises an alert

Status: open, with the safe answer. We weighed it on paper, and built nothing.

A gauge signs a row that may be another station's between two gaps. When the rule meets that row, the log has a gap and a high level. A gauge that has lost a row and then reports a flood leaves the same.

To wait for the second gap would delay each flood behind a lost row by a period, and miss it if the gauge then drowns. A flag in the reading would not help either: the gauge doubts a row just because it cannot tell another station from its own logger saying `alarm`. So whatever hides this alert hides that logger's flood.

The test is `known_issue_a_level_that_is_signed_in_doubt_raises_no_alert`.
