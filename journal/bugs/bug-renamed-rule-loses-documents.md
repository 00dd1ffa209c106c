# A follower that was stopped never sent a flood's documents if the rule had since been renamed

An independent test of `48088cfe` found it. A steady follower had four documents, and one that had been stopped had none. They went out at low water if the old name was ever used again.

## The cause

The outbox held back an alert whose rule was gone, since nothing would end it. That also held back an all-clear right behind it, and made documents depend on a follower's speed.

## The fix

A document goes out whenever the rules that worded it are known. An alert that stands when its rule goes has no all-clear, just as at a steady follower.

## The test

`an_alert_whose_rule_has_gone_is_sent_in_its_own_words`.
