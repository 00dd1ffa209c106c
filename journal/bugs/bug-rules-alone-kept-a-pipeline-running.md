# Rules alone kept a pipeline running

[A second reading](../reports/reading-of-the-changed-series.md) found it, before any release. `follow --rules rules.toml --json | head` never ended, though it had no gate to serve and no alert to send.

## The cause

Any follower with rules outlasted its pipe.

## The fix

It does so only if it also has a state file, a folder of alerts, a broker, Modbus or a webhook.

## The test

It is `a_follower_whose_rules_serve_nobody_ends_with_its_pipe`.
