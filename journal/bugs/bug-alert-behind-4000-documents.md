# One rule's alert waited behind 4,000 documents of another

An independent test of `48088cfe` found it at 4,000 gauges. The ford's alert reached the folder after 40 s, and the webhook after four minutes.

## The cause

Among equally calm subjects the outbox went by the rule's name, and the webhook had one queue.

## The fix

Rules take turns in both.

## The tests

`one_rules_alert_waits_for_one_document_of_a_rule_that_has_thousands` and `one_rules_alert_waits_for_few_of_anothers`.
