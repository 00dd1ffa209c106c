# What may a node do without, when archives have holes and its peers are emptied too?

## The problem

Four known bugs had one cause. An archive could sign only a prefix of the log, and a node could do nothing without two such prefixes.

- Once a dropped segment was lost in every archive, no new archive could be begun, and nothing more was dropped.
- With one archive left, a node that had slept through a drop stayed out. So did an empty one if that archive lacked its oldest segment.
- An empty node voted after 10 s of checking what it skipped. If all nodes were emptied in turn, a segment that had rotted unseen in every archive was gone.

Each earlier fix had added a case to the keeper: `past_damage`, `must_make_do`, the setting `lost_archives`, and a search for a snapshot that two archives agree on.

Reading the keeper showed a fifth fault, which nobody had listed. A node passed over all below the floor that f + 1 peers had reached, as checked. But a peer that had skipped unchecked has a floor too. So the third of four nodes to be emptied checked nothing at all, and its status warned of nothing.

## Skipping

| Option | Verdict |
|---|---|
| Check all before voting | This was the rule once. [It kept a node that the quorum needed out for hours](../bugs/bug-empty-node-checks-for-hours.md) |
| Never skip what is unchecked, and fetch it from the peers | It needs no arrears. But by arithmetic a week at 2,000 readings a second takes a day on 10 Mbit/s, where the skip takes 10 s, and it fills the disk that was just emptied |
| Vote, but call the node unhealthy until its check ends | That is a warning, and the last copy still goes |
| **Skip unchecked only what f + 1 peers say that they hold** | Chosen. An emptied node counts as a faulty one until it serves, so one copy outlasts any f faults |

The first nodes to be emptied are thus as quick as before. The last ones skip what they have checked in one turn, and fetch the rest, which makes a further copy. They go on checking only while that rest would not fit in half their free room.
Peers now say how much they have *checked*, apart from their floor.

A node whose log is held back for a check has a stalled fetch by its own doing. Our first draft counted that time, so after two minutes of checking it would have passed over the very hole that it had just found. The time is now left out.

One pair of histories remains. The only node that holds an unchecked stretch may be down or gone. A node that waited for ever would be lost to the quorum in the second case, so it waits two minutes, passes over the stretch, and says so. That deletes nothing.

## A snapshot from one archive

The second archive had vouched for two things.

| Needed | Option | Verdict |
|---|---|---|
| That retired keys did not seal the tree | `/v1/consistency` at a peer | It needs a login on a private log, and a peer that serves. After a restore the only peer with a log does not |
| | f + 1 peers name the root | With one disk left there is one peer |
| | **Any peer proves it under a present seal, at the open `/v1/roster`** | Chosen. Two archives that agree still do, for a node that reaches no peer |
| Where the log's first mark is | **f + 1 peers name it** | Chosen. With fewer, an archive must show the mark itself |

A sleeper used to have two archives serve its old log before it skipped. It now keeps that log in a folder of its own, and deletes it by the same check once it serves. So it also votes sooner. All volumes but the last are hard links, and the last is copied, since the store may punch holes in that one.

## Beginning later

| Option | Verdict |
|---|---|
| Let an archive with old holes count for new drops | It needs no operator. But a disk that has rotted is the last place for a further only copy, and the manual promises that a damaged archive does not count |
| Begin wherever the nodes can serve | An archive that is only down would then cost the new one all old history, unseen |
| A new kind of object for the starting state, and a first segment of any length | Every reader of segments would get a second case |
| **Take one whole segment's snapshot from a listed archive, and its entries from the nodes** | Chosen. The archive is then an ordinary one with a `start`. It begins later by itself only if every listed archive signs that it lacks the stretch |

What is left: if the nodes still hold the end of the lost segment, no archive can take those entries, because a snapshot's states follow only from the entries before them. The nodes then keep all from there on. `late_archives` has that as an expected failure.

We guessed wrongly that a copier could prove its first snapshot as a node does. That snapshot lies below the nodes' floors, where the open route borrows nothing, so the copier uses its own login.

## What each part gained

| Part | Test | The last release | Now |
|---|---|---|---|
| Keepers and `checked` | Four nodes are emptied in turn beside two slow archives, with one segment rotten in both | The last copy is skipped | Two nodes still serve it |
| One proved archive | An empty node, whose last archive lacks its oldest segment and lies about the first mark | It stays out | It joins, with the true mark |
| Setting aside | A sleeper with one archive | It stays out | It votes, though killed 20 times as it skips |
| A later start | A dropped segment is lost in both archives | No archive can be begun | Two are begun, and drops go on |

Our first test of the emptying passed on the last release too. One of its archives was quick, so the first node found the rot within its turn. Both are now slow.

Two runs of 200 s put four real nodes under load, with a day passing at each step. They had 21 kills, wipes and sleeps, 15 outages of an archive and 4 rotten segments, and up to four more kills of each node as it came back, some with a copier's. The nodes skipped 17 times. None counted more as checked than a stopped archive held, every old log was removed in the end, and both archives and all nodes passed `audit`. The audit's plan `retention` held all 38 of its checks, untimed.

A reading of our own draft found two more faults. A node behind its peers' checked floor went straight to the next floor of any peer that answered, without the two minutes' wait. And with one disk left beside a dead machine, it would have crept through all history in skips of 10 s, since each skip began the wait anew. `Peers::need` now decides both, and has its own test.

We expected no net change in size. With unit tests, 1,271 lines of source came and 554 went. The search for an agreed snapshot, `past_damage`, `must_make_do`, `lost_archives` and the route `end` are gone. Setting aside, later starts and the first roster's checksum are new.

## What an empty node skips

It asks its peers over HTTP what they hold, and takes nothing on an archive's word.

| If | The node |
|---|---|
| f + 1 peers hold all that it skips | votes after 10 s of checking the archives, and checks the rest meanwhile, which can take hours |
| fewer do, as when it is among the last to be emptied | skips only what the archives have served it, and fetches the rest. It goes on checking until that rest fits in half its free room |
| too few archives hold what it would skip | fetches that from its peers. If those have dropped it, one archive is enough for the nearest snapshot |
| that snapshot lies past entries which at most f peers hold, and another archive is away | waits for that archive while a quorum serves, and otherwise for two minutes. If it is gone, have the authority name another in its place |
| it has an old log | keeps that in a folder `aside-FROM-TO` of its data folder, until enough archives have served those entries. `audit` reads that folder too |

A node cannot tell a peer that is down from one that is gone, which is why it passes over a stretch that no peer has given it for two minutes.
Before a drop among more than 32 nodes, each stretch is fetched by about 32, which keep it if it fails.
