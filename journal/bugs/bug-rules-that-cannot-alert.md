# Officers could enact rules that can never alert

An independent test of `48088cfe` proposed `above = 30000` for a level, a threshold outside `valid`, rain at gauges that measure only levels, and no rules at all. Each was taken, since only the file's form was checked.

`officer propose` and `approve` now refuse those with the cause. Rules that a log already has still load, so the check is apart from the parser. A very long `silent_after` is still taken, since it keeps back no alert.

The tests are `a_rule_that_can_never_alert_loads_and_is_named_with_its_cause` and `rules_that_can_never_alert_are_not_proposed`.
