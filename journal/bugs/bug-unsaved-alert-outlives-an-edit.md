# An unsaved alert outlived its threshold

An independent test of the clients found it. `above` went from 3 to 6 in an outage. A new document said "above 6 m at gauge-0 (4.5 m)", and the gate said `alert (not saved)`.

Unsaved alerts were kept by the rule's name alone. They now hold only if their figure is above the rule's threshold, for a gauge that it watches, with the same `kind` and `take`. That is what saved ones do.
To drop them at any edit would have ended a true alert in an outage.

The test is `an_unsaved_alert_does_not_outlast_its_threshold`, in `cli/cut_off.rs`.
