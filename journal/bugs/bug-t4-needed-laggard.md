# T4. A quorum that needs a node which is still fetching seals nothing

Status: open.

## How it showed

Of four nodes on 10 Mbit/s, with 2,000 readings a second, one returns from 40 s away. Two seconds later another dies. The p99 was 8.2 s in a real run of `01c2cc0`, and is 8.2 to 11 s in three simulated seeds now. It grows with the absence.

## The cause

A vote for a seal signs the root of the whole log, so the node must first fetch all that it missed. That is 8 MB here, and a link of 10 Mbit/s needs over 6 s for it.

## What was tried

Nothing was built, because two of the promises conflict here, and we keep the safe one: a node with an old disk catches up before it votes.

Take a valley of four in which X has been away while B bytes were saved, and another node dies as X returns. No reading can be saved without X's vote. X may not vote until it holds those bytes, and signatures, which are most of them, do not compress.
So on a link of r bytes a second nothing is saved for B / r seconds, whatever the protocol. B grows with the absence, so no limit can hold. In the test, 80,000 signatures alone are 5.1 MB. The link carries 1.1 MB/s after its losses,
and the whole entries keep it busy for over 6 s, of which 2 s pass before the death. The measured stall of 8.6 s is not all of that kind: the node also fetches what was sealed in those 2 s, and an author must be replaced.

We looked again at voting from the tree's peaks, and fetching the entries later. An earlier version of this file said that promise 1 forbids it. It does not, since the old entries last by their own seal's signers. But the node would also need each sensor's last number,
which no seal covers. It could only take the word of f + 1 peers, and the one correct peer that a bare quorum is sure to share with the last seal is too few. So it takes a new format for seals, in every gauge's firmware, as well as leave to vote before catching up.

A later reading asked whether the node could at least echo new rounds before it holds the log. That would close rounds, and save nothing: only a seal saves a reading, and its vote needs the root and the last numbers.

The node errs on the safe side. It signs nothing while it fetches, readings wait at their gauges, and all are saved afterwards, as the test checks.

## The test

[`needed-laggard`](../../scenarios/known-issues/needed-laggard.toml) is an expected failure.

## A later trace

In seed 1 of `needed-laggard`, the node fetches 83,000 entries in 6.3 s. At about 80 bytes each and 10% loss, its 10 Mbit/s need 5.3 to 5.9 s for those. So no wait or retry is to blame. Only a vote before it has caught up could save the 2 s that are missing, and a node must not cast one.
