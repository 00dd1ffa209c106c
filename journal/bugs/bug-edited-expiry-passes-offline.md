# `verify` passed a late alert that was edited to have expired

An independent test of the clients found it, and [our first mend](bug-verify-on-retired-keys-and-expiries.md) needed the nodes. A forger takes the mark out of a late reading's alert, and counts the expiry from its date. That passed offline, and with nodes too if the edit named version 3.

## The cause

Only late readings had a mark, so a document without one was taken to be timely.

## The fix

From version 5 every document has the mark, and one without it is false. That also removes the follower's guess of whether a reading may be late.
A forger can name an earlier version. Such a document is `UNVERIFIED` if its reading can have been late, unless the nodes show that it was not, or that the alert has expired by either count.

We could not call the one of version 3 false, since the last release wrote those very bytes for a late reading. To doubt unmarked documents without marking the new ones would have ended offline checks after seven hours.

## What it costs

One more request and about 1 kB for each document. True documents of earlier releases need the nodes after a tenth of their life, and those of late readings are `UNVERIFIED` for three days. [A later fix](bug-true-late-alerts-unverified.md) confines that to protocol 2.

## The tests

`an_alert_that_is_edited_to_have_expired_is_false` and `…_is_not_verified_offline`, in `cli/alerts.rs`.
