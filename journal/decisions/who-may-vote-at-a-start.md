# Who may vote at a start

## The problem

Whether a starting node may vote was decided in pieces, by conditions spread through the rejoining code. Two faults came of the rule that those pieces added up to.

- **Two machines of four that were put back from images forked the log in 2.1 s,** unless a node or a client that knew better reached them in that time. [Longer waits](../bugs/bug-old-folders-fork-the-log.md#whole-machines) had been measured and refused, since each broke the promise of 3 s for every restart.
- **With one dead link and one dead node, a clean restart stopped a valley of four for good.** The three that were left had been saving readings through the one that reached both others. But a starting node needed direct answers from a quorum.

## One function

`sync/verdict.rs` takes five facts: what the journal and the stamps have shown, who has answered, whether the log is level, how long the valley has stalled, and how long the node has listened. It gives *wait*, *rejoin* or *vote*.
Its tests go through all 864 kinds of evidence, and all pairs of them: worse evidence never gives a bolder verdict, so a liar can only delay a node.
The stamps' own rules stay in the node's crate, as [a second pure step](stamps-without-a-clock.md), because the simulator's nodes have no machine to be put back.

## The wait after a reboot

A machine that is put back must boot, and a process that is restarted need not. So only a new boot id brings the long wait, and the promise is kept for every kill and restart.

| Option | Verdict |
|---|---|
| Wait for all nodes | One drowned node would stop every gate |
| Count the minute from the process's start | Machines that come up before their network would have spent it unheard |
| **Count it from the first answers that the node could go on with** | Chosen. It ends at once when all have answered |
| Note the boot at each start | A crash within the minute would end the wait. It is noted once the node has passed its fence |
| Serve nothing during the minute | Gauges could then hand in no flood for an unsaved alert. A node says where its log ends only with a fresh nonce, so it misleads nobody meanwhile |
| A counter in a TPM | It cannot count every vote, and a virtual one is put back with its machine |

It costs a minute after a blackout from which some node does not return, if no quorum has kept running. We had the simulator take each power cut for a reboot, and cut all nodes for 2 s at 10% loss. These are the seconds from their return to the next seal, in six seeds:

| Nodes | All return | Only a quorum returns |
|--:|--:|--:|
| 4 | 2.1 to 2.2 | 60.1 to 61.2 |
| 16 | 2.2 to 2.6 | 60.5 to 62.5 |
| 61 | not run | 60 to 62, in 36 seeds |

We first had up to 67.5 s in the last row, and guessed that a long stall costs some seconds of its own. A second look found such figures only in the drill's *longest stall*, which is the longest span in which under a tenth of the readings are saved. That span reaches back before a minute's outage by up to 7 s: cuts at 3, 5 and 20 s gave 65.7, 67.7 and 69.6 s, while the first receipts came 60 to 62 s after the return each time.
In 571 seeds of the swarm, with half or all of the power cuts and roll-backs as reboots, no promise broke, and no stall lasted over 63.4 s. A change of the roster can bring a second minute, if it needs a rebooted newcomer while a node is down.

**What is left.** In one history three of four machines return from a blackout, and the fourth has drowned. In the other, two of the three are images, and the fourth, which saved a reading with them, is away for over a minute. The three hold the same bytes and hear the same messages. Either they never go on without the fourth, or they fork in the second history. The same holds with no wait at all if every machine is an image.

## An epoch's end got round the wait

An independent check put two machines of four back to before a change of the roster, beside a node that had slept through it. The three showed each other a low height. The fourth node came back within the minute, told them of the closing, and died. Each took that low height for proof that it had seen all its own later votes, skipped its fence in the new epoch, and voted at once. The log forked in 10 of 30 simulated runs, and in none of 30 without the change.

It was missed because only certificates were searched for forgotten votes, and a peer in a later epoch sends the closing as a letter. The model of the edge has no old disks, and the swarm never puts back more than f.

| Option | Verdict |
|---|---|
| A rebooted node skips no fence | It only puts the fork off by a minute |
| **Search the closing's seal for a forgotten vote, like any certificate** | Chosen: four lines, and no fork in the same runs. The quorum that answered shares f + 1 nodes with the closing's signers, so all but the liars among those give their journals up |

## Dead links

We asked what the answers are for. They set the fence, which a whole journal needs only as a guard. And they show what was saved before the start, which the node needs in order to serve, and not to vote.

| Option | Verdict |
|---|---|
| Peers pass signed answers on | A new message, and half a relay |
| Vote after any stall, whoever has answered | Two images that reach only each other would cast second votes. And nodes would begin rounds in every blackout before a quorum is back |
| Serve once a seal has the node's own new vote | Liars can hold the other votes of an old round, and add it to those |
| **Vote in a stall once one sound peer answers and votes. Serve once the log has a nonce of the node's** | Chosen. No message changes |

A peer that votes has itself heard a quorum, or such a peer. A liar can play that part, but gains only a node with a whole journal voting as it would have, had it never stopped.

In the simulator, 15% of the links were dead, f nodes were killed, and then one node after another lost power, three times. These are the runs of 40 with a stall of over 6 s:

| Nodes | Before | After |
|--:|--:|--:|
| 4 | 18 | 2 |
| 7 | 28 | 1 |
| 16 | 37 | 0 |

In the three that remain, the valley had stalled at the kill, before any restart. On four real nodes, the valley that had stopped for good saved 478 of 478 readings after the restart, with a p99 of 0.07 s. The swarm passed 3,000 seeds.

A node with a lost journal still needs direct answers, since a seal does not bound the rounds that it may have voted in. So does at least one node after a blackout.

## Size

The function and its tests are 140 lines, and the evidence for it about 80. Two exceptions for protocol 1 went.
