# True alerts of the last release had become `UNVERIFIED`

We knew this as a cost of [our fix for edited expiries](bug-edited-expiry-passes-offline.md), and a review of the open bugs counted it as one. Release `197bc41e` counts every expiry from the reading's date. Its alert for a late reading was `UNVERIFIED` for three days, and offline so was each of its alerts after seven hours.

## The cause

A forger can edit a late reading's alert of today into those very bytes, so that it seems to have expired. `verify` doubted them whenever they were made.

## The fix

A document's seals say under which protocol its reading was saved. Under protocol 1, the only one that release's nodes speak, such a document is verified. It is, byte for byte, what a released follower writes for that log, and anyone can run that follower.
Under protocol 2 it stays `UNVERIFIED`. That takes in every new valley, and each old one from its change of protocol on, since no later reading has an earlier seal.

To verify them all would have undone the other fix for good. To call the later ones false would wrong a follower that nobody has upgraded.

## What it costs

While a valley has protocol 1, whoever can edit a late reading's alert on its way can give it that release's expiry. They could also drop it.

## The tests

`the_alert_that_version_3_gave_for_a_late_reading_is_verified_in_a_valley_of_its_time`, in `cli/alerts.rs`. `audit/edges/restarts.py` no longer excuses such documents.
That test was not seen to fail when it was written. We later took the fix out, and it failed, with exit code 3 for 0.
