# Three faults at the broker's own outbox

A test of [the outlets' fix](../decisions/outlets-wait-for-themselves.md) found them on real processes, before any release.

| How it showed | The cause | The fix |
|---|---|---|
| With the broker dead, the webhook got 62 of 100 unsaved alerts | Each kept one of 64 places while it waited for the broker | It gives up its place first. Up to 16,384 may wait for the broker, at a few kilobytes each |
| A broker that came back got an unsaved alert, and then the alert and the all-clear of the flood before | Unsaved alerts went straight to the connection | One waits for the saved documents that the broker was owed of its rule and gauge when it was raised |
| With nodes 300 ms away, the broker got each alert 1.6 s after the webhook. `48088cfe` had no lag | The sender rested, to spare a thin link, before the broker's outbox had the document | The sender puts it there before it rests |

## The tests

`a_broker_that_is_away_holds_up_no_unsaved_alerts_file` and `a_broker_that_was_away_gets_an_unsaved_alert_behind_the_all_clear_of_the_flood_before`. The lag was only measured, since a test of it would be timed.
