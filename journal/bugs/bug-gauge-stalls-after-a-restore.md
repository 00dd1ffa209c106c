# A gauge stalled after a restore, for a minute or for good

Found by two independent tests, one of the clients and one of the operator's tools.

## How it showed

A flood was saved 54 s after a restored valley was healthy. On a private log, a gauge whose token had lapsed saved nothing more at all, and blamed a node that was running.

## The causes

A gauge that is held up has the end of its log proved, to learn what [a restore has lost](bug-rows-that-a-restore-lost.md). It asked once for each new roster, and then once a minute.
The first question fails if the gauge learns the roster before a quorum is up. And the proof is a read, which a private log gives only for a login.

## The fix

A gauge that is held up now asks one node for its lag every 2 s. Once two say that the log is quick, it asks for the proof, at most every 10 s. After a minute it asks whatever they say.
The nodes' word only decides when to ask. To ask for the proof every 10 s regardless would have each gauge try up to 64 nodes throughout every outage.

If a node answers 401, the gauge signs its question with its own key. The signature names the gauge's newest number, and the node answers only while the log ends at or before that.
So whoever overhears it, or finds it in a proxy's log, can read nothing that the gauge measures later.

| Option, reasoned about | Against it |
|---|---|
| Hand in a gap over the old numbers on suspicion, as firmware does | It gives up rows that the spool still has |
| Add the last number to a submission's answer | It has no proof, so a liar or a node that is behind would cause a false gap |
| Open every sensor's state to everybody | It shows when each gauge reports, and values can be guessed from its chain |

## What it costs

In an outage each gauge makes a small request every 2 s. Whoever steals a gauge's key can read that gauge's last entry over HTTP, as was already so over CoAP.

## What is left

A gauge of 0.1.0 knows nothing of restores, and only its key can sign the missing numbers, so no node can help it. Its rows wait until it is upgraded. No test can show that without the old program: one that only hands in a later number would demand that nodes log across a hole, which they must not.

## Tests

`a_gauge_that_is_held_up_notices_a_restore_before_it_says_so_again` and `a_gauge_whose_token_has_lapsed_goes_on_after_a_restore` failed before. The second also tries false and outdated signatures.
