# After a restart, an unsaved alert passed an older all-clear at a broker

A reading of the code found it. With 20 rules it did not show, since their documents were out before the follower listened for unsaved readings. With 400 a broker's last word in the flood was an all-clear.

## The cause

An unsaved alert waited only for the broker's own outbox. A restart puts what the broker is owed into the common one, where each document first waits for its receipts.

## The fix

It also waits for what an earlier run has left of its rule and gauge. That delays it at the broker for as long as those take, and it gives up on them once none has gone out for 30 s.

## The test

It is `after_a_restart_a_broker_gets_an_unsaved_alert_behind_all_that_it_was_owed`.
