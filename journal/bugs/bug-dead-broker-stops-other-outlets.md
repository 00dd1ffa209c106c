# A dead broker stopped the webhook and the alert files

An independent test of `48088cfe` found it. With the broker away, the webhook got one more document of each rule and gauge. If that was an all-clear, it stayed the last word through the next flood.

## The cause

One task sent a document to every outlet, and the broker's turn had no end. It kept its subject's place, and one of only four places for all subjects.

## The fix

The broker has an outbox of its own behind the others. The bookmark keeps its documents among those that a restart offers again, so its format stays.

## The test

`a_broker_that_is_away_holds_up_no_post_and_gets_each_document_after_a_kill` fails on `48088cfe`.
