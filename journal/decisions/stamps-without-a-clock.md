# Stamps without a clock

## The problem

[The stamps](../bugs/bug-old-folders-fork-the-log.md) had four faults, which reviews showed on real nodes.

- They ordered starts by the clock, so [a folder that was started with a fast one](../bugs/bug-folder-with-a-fast-clock-outranks-later-ones.md) outranked later folders. A special case for [the opposite fault](../bugs/bug-new-folder-old-after-a-fast-clock.md) read the clock too.
- A stamp that was missing counted for nothing. Four volumes that were put back in new containers saved two readings at one index, with no warning.
- A birth time that had turned zero counted as a copy. Btrfs has done that in a power cut, so a blackout could cost every journal.
- `init` took a wiped machine for a new one, so [a second log](../bugs/bug-second-log-on-one-roster.md) could begin under the same roster.

They also wrote files directly, so no simulated power cut had ever reached them.

## Which folder voted last

| Option | Verdict |
|---|---|
| Count the starts | A folder that is started often outranks the one that voted |
| One random id for each folder, and a count | A snapshot has the same id, and can be started often too |
| A count of the lives that voted, and an id | After a crash the folder cannot know whether it has voted, though a stamp outside may |
| **A random number for each life. The folder lists the lives that it answers for** | Chosen. A vote outside that is not on its list makes it old |

The list holds its last 16 lives, and whatever the stamps outside still name. Each life is a random step above all that its start has seen. So the journal's mark keeps its format, a stamp that was out of reach for long is known for old, and a stamp of the first format is just one with an empty list.

## A stamp that is missing

A volume that is put back in a new container leaves the same bytes as a good volume in a new container. So an honest user must pay for this defence, and we tried it on each that we could think of.

| Honest history | Outcome | Because |
|---|---|---|
| A reboot empties `/run` | Sound | Only the cache's stamp is counted on |
| The cache is cleaned under a running node | Sound | It is made again within a second, and its name is synced |
| The cache is cleaned while the node is stopped | Sound until the next reboot | The stamp in `/run` stands in |
| The home changes | Sound | The folder names its stamp's path |
| The cache is in `tmpfs` | Sound after a reboot | The node then waits as after any reboot |
| A power cut tears the stamp | Sound | Its file is enough |
| One container is made anew | It rejoins by itself | |
| All are made anew, with no volume for the cache | The valley stops | Nothing tells that from a snapshot |

For the last, `accept-move` now also works after the start that gave the journal up, since nothing in it has been deleted. Otherwise a `down` and an `up` would need the authority's keys.
We weighed excusing an overlay after a reboot, as we do `tmpfs`. But volumes that are restored on new hosts are the likeliest disaster of all, and would pass.

## A second log

A token that `init` uses up would refuse the documented way to begin anew, with the same keys and a new roster. So the key's stamp is the token: `keygen node` makes it blank, and `init` wants it to be there and to show no vote in this network.
A key that comes back from a safe has none. Our first version let a start with a lost journal write one, after which `init` passed, so only a vote is written there now.

## What the power cuts showed

The stamps now go through `Disk`. A test runs 40 lives for each of 300 seeds, with a kill or a power cut at any write, and demands that the true folder never counts as lost. Seed 113 failed. A kill had come between a stamp's write and its sync. The next start took that for the newer, and removed the other just before the power failed, which lost both.
We had guessed at a stamp outside that the cut had set back. The earlier code had the same fault, and hid it by passing a folder with no stamps. A start now syncs the newer first, and 6,000 seeds pass.

A second test shuffles snapshots and blank folders under one node, starts them up to 20 times each, and demands that a folder passes exactly if it has the last vote.

## Size

The stamps grew from 500 lines to 800, beside 320 of tests. A start takes up to two syncs more, and three for each outer stamp that is new.
