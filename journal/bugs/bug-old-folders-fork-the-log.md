# Two old folders of four forked the log, with no liar

Status: fixed for every folder that can be told from the true one. Whole machines that are put back remain, as shown below.

## How it showed

An independent review of the documents' caveats ran four real nodes. Three saved a reading while the fourth was off. Two of the three then came back on copies of their folders from before it, and the third stayed away.
After 2.1 s they gave a receipt for another value under the same number, in 12 runs of 12.

## The cause

A copy of a folder is whole, so its journal passed for sound. The two nodes and the one that had been off made a quorum for each other, and lifted their fences after a stall of 2 s.
[The earlier proof](bug-s4-old-disk-votes-twice.md) that this cannot be mended took a disk for its bytes alone. A node can see more than those.

## The fix

A node keeps **stamps** (`crates/node/src/stamps`), which name its start and its journal's last synced batch.

- Two are in the folder. Each names the birth time of its own file, which no copy can set, and the machine's id. One is replaced by a new file each second while the journal moves, and both at a start and a stop.
  So an old stamp that is written over a new one is in the wrong file too.
- Others are outside it: beside the key, in the user's cache, and in the user's runtime folder. These *witnesses* name the last batch that held a vote, once it is synced, so they never lead the journal.

A folder that fails either test gets a record that its journal is lost, and the node takes the way of a wiped one. `tidewatch accept-move` is for an honest move. It renews the folder's stamps, and refuses if a witness knows of a later state.

| Weighed | Why not |
|---|---|
| The journal files' inode numbers | A copy in place keeps them, ext4 gives a freed number to the next file, and some file systems number anew at each mount |
| A file's time of change | `chown`, `chmod` and a hard link alter it, which could cost every node its journal at once. And `rsync` skips a file that looks the same |
| One counter under `/run` | A restore usually comes with a reboot, and an ordinary user may have no such folder |
| One counter beside the key | The package keeps key and data in one folder, which is backed up whole |
| Renaming a draft to renew a stamp | A backup of a running node would fail now and then on the name that vanishes |
| Emptying a journal that is in doubt | After a kill it may hold the last copy of a saved reading. An operator who moves all folders and forgets the command would lose that |
| Refusing to start | One old folder is within what the valley bears, and should need no operator |
| Syncing the witnesses before each vote | That is one more sync in each vote's way, on another disk. It would only show a snapshot from the last half minute before a power cut |

A machine's id is ignored if it lies in memory or in an overlay, since a system with a read-only root draws a new one at each boot.
The witnesses in shared folders are named after the network, the key and the folder's path, so trial valleys with the same keys do not meet. `init --config` and `restore node` stamp their new folders so that they outrank all witnesses.

## What the first version got wrong

An independent test of that version found seven faults.

| Fault | Now |
|---|---|
| A backup with no stamps passed if it was unpacked over a blank start, whose stamps named a lower batch | The number of the start is in `journal.mark` too, so a journal brings its own |
| A node was moved with its key, and its original passed later, since witnesses went by the path | There is also one for a *lineage*, drawn at the first start |
| A start before the disk was mounted made the true folder old | Only a vote moves the witnesses on |
| A cache that hung stopped the node's votes, which waited for the witnesses | Each witness has a thread, and nothing waits for it |
| A cache that was cleaned was never written again | A witness is opened for each write |
| One unreadable stamp stopped every start | It counts as none |
| `accept-move` said yes after the node had given up the copy's journal | It refuses, and the move can be made again |

## Whole machines

If the stamps are put back with the folder, only a peer can tell. The first plan was a flag in each answer, saying whether anyone had borne its sender out. But the fence already stands for 2 s whoever answers, so the flag could only have chosen a longer wait.
The hole was elsewhere: a node stopped asking once a quorum had answered, so a peer that knew better was found only by chance, through probes.
Now no answer bears a node out. It asks every silent peer until a new seal comes or its fence lifts. No message changes.

In the simulator, two of four machines were put back, with 20% loss in bursts. The one that knew better came back later than the others:

| It is later by | Forks in 200 seeds, before | Now |
|---|--:|--:|
| 0 s or 1 s | 0 | not run |
| 1.5 s | 2 | 0 |
| 1.8 s | 11 | 2 |

Each longer wait was then measured, in 40 seeds. The first columns are an honest blackout from which three of four return, at 20% loss, where 3 s are promised.

| The fence's wait | First reading saved: median | worst | Runs over 3 s | Forks if the knowing node is 2.5 s late | 7 s late |
|---|--:|--:|--:|--:|--:|
| 2 s, as now | 2.2 s | 2.4 s | 0 | 33 | 40 |
| 2.5 s | 2.7 s | 3.6 s | 1 | 15 | 40 |
| 3 s | 3.1 s | 4.1 s | 40 | 0 | 36 |
| 5 s | 5.1 s | 5.5 s | 40 | 0 | 40 |
| 10 s | 10.4 s | 10.4 s | 40 | 0 | 0 |

A wait covers only a node that is back within it, and each one over 2 s breaks the fourth promise. To wait for all nodes would let one drowned node stop every gate. So it stays at 2 s.

## The tests

`crates/tidewatch/tests/cli/old_folders.rs` puts folders back under real nodes: by a copy, by a rename, in place, as a copy of a running node, and as the original that was set aside. It takes the witnesses away in turn.
The tests of a copy, a rename and a copy in place were seen to fail on the earlier program. Another has a bare quorum go on after honest moves, renames and new modes.
`a_node_asks_the_silent_peers_until_a_new_seal_bears_it_out` fails without the further asking.

The tests that need a fork, and the audit's old disks, now remove the stamps, and the drills' disks have none. So they stand for whole machines, and are as hard as they were.

## What it costs

- Each batch with a vote is followed by up to five small writes, and a busy node takes two more syncs a second. Up to six threads do that, and no reading waits for them. A start takes six more syncs.
- A move to another disk or machine takes one command. Without it, the node rejoins as a lost one.
- If more folders are put back than the valley can spare, it waits for an operator, even where the copies lacked nothing.

## What is left

Take two histories. In one, three nodes of four return from a blackout, and the fourth has drowned. In the other, two of the three were put back as whole machines, and the fourth, which saved a reading with them, is out of reach.
The three hold the same bytes and hear the same messages. In the first they must go on within 3 s, so they do in the second. `known_issue_two_whole_machines_of_four_that_are_put_back_fork_nothing` shows it.

These also pass for the true folder if no witness is left: a copy from before the node first ran with stamps, a copy on a file system with no birth times, and a copy from the last 2 s before a crash that is written back in place.

[Running gauges and followers](bug-clients-seals-were-not-heard.md) have since become witnesses too. And [one honest folder](bug-new-folder-old-after-a-fast-clock.md) counted as old.
