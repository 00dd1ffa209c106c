# Clients that knew better let the log fork

Status: fixed for followers, copiers and restarted gauges. With no witness in reach, [the fork remains](bug-old-folders-fork-the-log.md#what-is-left).

## Who found it, and how it showed

An independent test of [clients as witnesses](bug-clients-seals-were-not-heard.md) put two whole machines of four back, and started them together with a third. A follower with rules had seen a flood of 9.9 m saved, and was running.
The valley gave 0.1 m a receipt for the same number, in nine runs of nine. A gauge or follower that had restarted showed no seal at all, and one blackout often restarts both nodes and clients.

## The causes

A trace of the follower's system calls showed two, and either is enough.

- In an outage a light follower draws a nonce every 2 s, and less often under a longer `--stale-after`. It reached the nodes 1.95 s after their start.
- A node that has its quorum holds such a request until the nonce is sealed. The first header came with the fork's first seal, when the node no longer asked for any.

Followers with no rules were in time only because a stream's header leaves at once. And seals were kept in memory alone.

## The fix

A follower or copier now notes each node that it fails to reach. While it sees no new seal, it knocks at one of those every 0.3 s, with a request that is answered at once. A node that has answered is left alone.
A bookmark holds the follower's newest seal, and a spool that of the gauge's last receipt.

| Weighed | Why not |
|---|---|
| A starting node answers held requests at once | It mends one cause. And after each honest blackout, every follower would be fresh a period later |
| Followers draw more often in an outage | The nodes that are left would get that work, and thin links those answers |
| Each new connection begins with a question | It too comes only with the next draw |
| Gauges knock too | One with a reading already tries a node twice a second, and its answer's header comes at once |
| One file in the user's cache, for all commands | It would outlive a trial valley that is wiped and begun again, and stop it |
| The seal in the spool's pages | It changes their format, and a sync buys little: any seal from after the images will do |

## What it costs

A follower in an outage tries about three more connections a second, to nodes that are down. Each node that returns gets one more short request from it.
A gauge makes one unsynced write of about 100 bytes for each batch of receipts. Bookmarks have a new format, which earlier programs do not read.
The way out of lost journals now also stops for a restarted client's seal, if its entries are gone.

## The tests

Three tests in `witnesses.rs` failed on the earlier program: a restarted gauge, a restarted follower, and a follower with rules beside a stand-in that holds its requests. The finder's case, with the true 2 s, no longer forks.

## Who is still no witness

[Firmware](bug-firmware-shows-no-seal.md) has its own limits.

- A gauge with nothing to hand in does not know of the outage. To be in time it would have to ask every second, for ever, on a battery or a metered link. It becomes a witness with its first reading in the outage.
- Commands that run once, and followers with no bookmark after their own restart, have nowhere to keep a seal.
- A client may be cut off, or too slow for the 2 s. A dead machine refuses no connection, so the kernel's own retries can take that long.
