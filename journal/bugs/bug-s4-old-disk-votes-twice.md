# S4: a node with an old disk votes twice

Status: partly fixed. The rest is in [the fault model](../../docs/storage.md#the-fault-model).

## How it showed

A node whose disk had been put back voted a second time, differently, in a round that was still open. It takes no liar: only a stall of 2 s after its start, which lifts its fence.
In 60 simulated seeds three cast two echoes. The node was also shown two kinds of proof that its disk was old, and ignored them. Such a node counts toward f, so nothing forks within the bound.

## The cause

A node gives up its journal when a certificate bears a vote of its own that the journal lacks. It looked only at echoes and readies, though peers that have restarted keep nothing but the seal.
And it stopped looking once it was serving, three rounds before its fence is passed.

## The fix

A first fix counted seals too, and went on looking in unsealed rounds while the fence stood. The rollback then went unseen in 6 of those 60 seeds, against 18. A review found three more proofs that it ignored:

- a certificate that came after a stall had lifted the fence;
- one for a round that was sealed by then, though the rounds after it were still in doubt;
- a seal with a forgotten head, if the node had journalled a head for that round again behind its fence.

Now any certificate that the node can check against its journal counts, until a seal reaches the round where its fence first stood. A head counts as remembered only if it is the same head, and may have left the node.

The fence also lifted with no stall at all. Its 2 s count from the start, so a node that had been asking for that long, in a valley that only rested, voted at once. If the answers show no open round, it now
leaves at least half a second for the round that it calls. On slower links that is too short, and the fence lifts as before.

## The test

`a_node_that_is_shown_a_seal_with_a_forgotten_vote_gives_up_its_journal` and the five tests named `a_forgotten_…` in `restarts.rs` of the executions. The three for the new proofs failed before the second fix, as did
`a_node_that_was_long_in_asking_keeps_its_fence_for_a_resting_valley`, and five planted bugs named `recovery-…` take the parts out again. The 60 seeds were not run again.

## Attempts to break it

The danger is a false proof, by which a liar would make a sound node count as lost. `no_certificate_of_its_own_votes_makes_a_sound_node_give_up_its_journal` shows a restarted node every statement that it
signed in a hundred rounds, before and after its fence lifts. By reading, a vote is signed only once it is synced, and is forgotten only behind a seal that is synced too, where no proof counts.

A second reader (a model) ran 1,231 seeds of a scheduler that crashes nodes every few seconds, with stalled syncs and checkpoints. In those with liars, they made certificates of any votes that they had seen, and showed them to each node for 6 s after its start.
No node with a whole disk came to count as lost.

## What it cost

A node that sees its rollback is lost, so a bare quorum that needs it waits for one more node, where it used to go on. A resting valley whose quorum was long in meeting resumes up to half a second later.

## What is left

**No protocol can close the rest.** Take exactly q correct nodes that are up, one of them X, and two runs.

1. X crashes just before it would echo in a slot. Its disk is sound.
2. X echoes vertex A there, the echo reaches only liars or nobody, and X's disk is put back to just before.

X starts on the same disk in both, and the others can send it the same messages, since none of them has seen its echo. So it acts alike in both. In the first run progress is promised, and
needs X's vote in that round or a later one. The slot can close only with X's vote, and its author may now show vertex B, or be dead. So X votes for B or for nil, and in the second run that is a second vote.
To skip the slot's round altogether would not help: X cannot know how many rounds its disk has forgotten, and the next ones need this one closed. Only a counter outside the disk could tell the runs apart.
`known_issue_a_node_with_an_old_disk_does_not_vote_twice` is the second run.

That argument speaks of this protocol's slots, so we asked whether another could let X abstain. None can. Call the other nodes that are up A and B, where B is f of them, and the f that are down C. In a third run, B lies, C is only cut off,
and X, B and C have saved a reading that A never heard of. X's disk is then put back, and B acts as in the first run. A and X see just what they see in the first run, where they must go on with B, so they save another reading in the same place.
It takes f liars and the old disk, which is why that disk counts toward f.
