# A renamed rule's alert never ended

It was a known issue of `48088cfe`. Identifiers and topics have the rule's name, so a receiver was left with an alert until it expired.

The bookmark keeps the last file of each rule whose alert stands. If that rule is gone and another has its very condition, each all-clear of the other is also sent in the old rule's name and words. `verify` tries the last version that had the name.
To keep the old rule running would serve removed rules too. But it would have to read gauges that officers have taken out, and to drop its own further alerts, which its all-clear then names.

The tests are `an_alert_that_stands_when_its_rule_is_renamed_gets_its_all_clear` and `an_alert_that_stands_when_officers_rename_its_rule_gets_an_all_clear_that_verifies`. The cost is up to 64 KiB in the bookmark during a flood.
