# Rationing dropped the all-clear of an alert that had gone out

An independent test of the clients found it. A level rippled around its threshold 130 times, and then stayed low. The last all-clear named only an alert that was never sent, so the last that was sent stood for 72 hours.

## The cause

Past its allowance, a subject's newest change took the place of whichever document was waiting.

## The fix

An all-clear keeps its place if one of its alerts is out, or will be. Adding that alert to a later all-clear would have saved a document, but `verify` could not derive that from the log.

Alone, this could send an old all-clear in a flood, a whole minute before the alert behind it. So the two go out together, and the second is paid for by the next minute. The ration is now one a minute on average, and a change can wait two.

## The test

`each_alert_that_goes_out_has_its_all_clear_within_the_ration_…` in `follow/outbox.rs`.
