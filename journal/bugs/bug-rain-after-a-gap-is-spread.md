# Rain that follows a gap no longer counts whole toward an alert

Status: open, with the safe answer. A review of the tests found that [the fix for rain from before a window](bug-rain-from-before-the-window.md) had put the rules' own formula into the model in `rivers.rs`, which then demanded fewer alerts.

The model is now told over how long each row's rain truly fell, and shares no estimate with the rules. They give every alert that it demands.
The old model is back too. In its 96 rivers, 236 answers are `unknown` where it demands `alert`, and none is `clear`. In those rivers the rain falls evenly, so these would be false alerts. But the log is the same if it all fell at its period's end.

We tried counting such rows whole again. Two stories of steady rain under the threshold then failed, so we took it out.

The test is `known_issue_rain_that_follows_a_gap_counts_whole_toward_an_alert`, with a ceiling of 236.
