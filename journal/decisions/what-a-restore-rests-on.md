# What a restore and an old roster rest on

Four known ways to lose data or to answer wrongly each took one witness's word: one disk, one archive, one date, or the first node to answer.

## One disk

An empty node voted for a restore, and fetched the log afterwards. If the only holder died in between, the roster named a log that nobody had.

| Option | Verdict |
|---|---|
| Have `seal` demand f + 1 holders | The other voters still sign what they lack |
| Start the nodes, fetch, and vote then | It needs a new state in the protocol, for a node that serves a log with no seal |
| Demand an archive at each empty node | It is sound, but adds a step to every restore, since a copier is always some seconds behind the best disk |
| Put the whole log into the offer | Offers and changes are read into memory, and logs have gigabytes |
| Demand the log, and let offers carry its last 16 MiB | Taken |

The last 16 MiB span what an archive or a second disk lacks, and the whole of a young log, so the manual's commands stay as they were. Only a longer log with no archive needs `archive copy --from-node` first, and the refusal says so.
A vote no longer says whether its node holds the log, and the manual has lost its recipe for a restore that outlived its entries. The price is a change of up to about 32 MB, in hex, for the holders to sign.

## One archive

We had guessed that a false place of the first mark would misdate history. By the verifier's code it cannot: each gauge's chain covers the times, so clients refuse such a history. But a node that had the false place could prove no history across it.
Each mark names the one before it, so an archive's earliest mark either is the first or bounds it. A restore now takes the place from any archive that holds that mark. Otherwise a snapshot's word counts only below the bound.
Below it, two logs that differ only in entries which are lost everywhere leave no evidence that can be opened. To refuse the restore there would stop a valley for the sake of history that nobody has.

## One date

A seal's round is all that tells two tries apart, and a try that was dated ahead has rounds which the next one reaches too.

| Option | Verdict |
|---|---|
| Sign the try's nonce in every vote | It is exact, but every gauge, firmware and verifier in the field would refuse the restored valley |
| Bound a seal's round by the verifier's clock | It holds only until that date comes, and a slow clock refuses true receipts |
| Refuse a date that lies ahead | Taken, unless a roster shows an earlier restore that lay ahead. Voters now check `--date now` too |
| Have `verify` compare each later seal with the present log | Taken. It costs a restored valley's `verify` a round and a receipt, and up to 10 s if all nodes hang |

The comparison is now tied to a fresh head, since a liar could have answered it from the lost log. It asks for that head only where a quorum has just answered, so an outage adds no wait for one.

We had said that only the nodes can tell the two tries apart, and let `verify` pass with a warning without them. A second reader refuted half of that. A seal does not name its roster, but each mark does, and the roster's hash covers the restore's date and nonces.
So a receipt counts offline if, under the same seal and at no earlier index, a mark names the verifier's roster or a forerunner, within that one's epoch. What `receipt` prints has such a mark.
Any other receipt from after a restore is now `UNVERIFIED` unless a quorum answers, and Python raises `Unverified`, as for the seals of replaced nodes. The price is that a restored valley's bare receipts and most of its alerts need the nodes for good. Valleys that were never restored pay nothing.

Early releases dated no restore. `verify` treats such a valley like any restored one, but Python does not. Two such tries with the very same change have one roster, so only the running nodes can tell them apart.

## The first answer

Retired keys can sign anything, so only addresses bear witness. A client went by the first of three answers, and now waits for a quorum of up to 16 nodes. A node that shows the epoch's closing has the client wait up to a minute for the change. Our first form then went on under the closed roster, and believed the forger. It now fails.
To ask a true quorum of 1,000 nodes would take 667 connections at each start. To refill a window of requests as answers come would favour a forger, who answers first.
A start now takes 2 s when over a third of the sample hangs. To refuse then would stop each gauge that reaches only one node, and each reader in an outage. So the client goes on, and asks the silent nodes again after pauses that double.

In all, 346 lines of source came and 128 went.
