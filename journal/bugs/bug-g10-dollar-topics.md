# G10. Messages on topics that start with `$` were acknowledged and thrown away

Status: fixed.

## How it showed

With `--topic '$share/gauges/weir'`, the gauge said "listening", and then skipped and acknowledged every message as "not the one asked for".

## The cause

The MQTT library's `matches` knows no shared subscriptions, and refuses every name that starts with `$`.

## The fix

The gauge takes the group off a shared subscription, and matches name and filter behind a common first level.

## The test

`a_topic_that_starts_with_a_dollar_is_read` is the first reproduction, and fails with `01c2cc0`.

## Attempts to break it

A second reader (a model) found nothing wrong with Mosquitto's forms. Some brokers also take `$queue/` and `$exclusive/` off the filter, so the gauge now accepts both readings of those. No such broker was tried.
The same reading found [G19](bug-g19-earlier-topic.md).

Another reader ran 17 filters against Mosquitto, shared and not, with wildcards, empty levels and `$` in several places, and with one message while the gauge ran and one while it was stopped. Fifteen logged both.
For `$share/g/$t/+` and `$shared/a` Mosquitto delivers nothing, to its own client either.

## What it cost

Nothing.
