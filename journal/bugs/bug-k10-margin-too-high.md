# K10. The margin counts a node that has stopped voting

Status: fixed for correct nodes, to within a second. The rest is in the fault model.

## How it showed

The documents admitted it. A node counted toward the margin for 3 s after its last vote, or for four rounds. In a quiet valley those take 7 s while the status is asked for, 16 s while `/readyz` is, and up to 90 s otherwise.
An operator who stops nodes in turn, and trusts the margin at once, can stop one too many. The valley then waits until one is back, and nothing is lost.

## The cause

A certificate closes as soon as it has a quorum, so one round does not show all who vote. The signers of four rounds are added up, and a resting valley has few rounds.

## The fix

A voter must also have been seen in the last 3 s: in a new certificate, by a late vote that was verified, or by its answer to a probe's nonce. To count only the last round would make the margin read 0 in a sound valley.
So a request for the status or the metrics *calls the roll*. The node probes each peer that it would list and has not seen for 2 s, and the answer waits for those that it has not seen for 3 s.
A peer gets five tries in a second, and is not waited for again until it has been seen. A node that nobody asks sends nothing, and the protocol never acts on the result.

That still counted a peer that runs and cannot vote, for four rounds, which take up to 90 s. So the roll call's probes are now marked, and such a peer answers them with a new message, `Abstention`. It does so from its start until a seal
has passed its fence, while it is far behind or hushed, once its disk has been stuck for 3 s, and as soon as a sync has outlasted a seal. An abstention shows that the peer runs, and leaves the question open, so a sync that
was only slow costs one more try. Only a vote or a plain answer to the roll call closes the question. Timeout votes and the answers to other probes do not. A node leaves itself out of its own count too.

## The test

`the_margin_leaves_out_a_peer_that_answers_and_has_stopped_voting` was an expected failure, and keeps its history and assertion. Its peer now abstains, since a plain answer was the very input of the honest case.
The two tests `a_node_abstains_…` show that a real node does so, and `a_peer_whose_sync_was_only_slow_…` is the honest case.

In `margin.rs`, `the_margin_leaves_out_a_peer_that_has_stopped_voting` was the expected failure. `a_peer_that_was_too_slow_for_the_last_round_counts_once_…` is the honest case, with two probes lost,
and `a_roll_call_shows_a_death_since_the_last_round_…` needs no new round.

## Attempts to break it

Its author tried 100 real nodes at rest. Three nodes that were asked after 12 s or more gave margins of 33, 33 and 32, where 33 was true, each within 0.6 s.
Five nodes were then killed, and 3.2 s later two nodes gave 27 and 28, where 28 was true, each after 1.1 s.

A second reader (a model) found that one lost probe left a sound peer out of a later status. A roll call does not wait for a peer that was seen 2 to 3 s ago, so its probe was never repeated, and the next roll call took it for one that had had its tries.
Such a question is now asked anew, which `a_probe_that_was_lost_in_an_earlier_roll_call_leaves_out_no_peer` fails without.
On 13 real nodes that were all asked ten times a second, each sent 3.0 kB/s for the metrics and 4.5 kB/s for the status, against 0.6 kB/s at rest and 2.2 kB/s for last numbers, which call no roll. On 40 nodes that were all asked once a second, those were 6.3, 8.5, 0.8 and 3.8 kB/s.
By reading, a peer whose round trip is over a second longer than the usual one is left out of a status that is seldom asked for, which errs low.

A third reader went through that mend, by reading and with its test, and found no fault in it. A question that is dropped takes its nonce with it, so a late answer shows nothing, and one that has had its tries is not waited for again.
By reading, the roll call repeats its probes in the order of the roster, 256 in each 200 ms at most. So if more listed peers than that are silent, later ones are not asked, which errs low.

The abstention was run by its author on four real nodes at rest, asked every 6 s. From 6 s after one node's syncs began to hang, the margin read 0, where `ad12451` gave 1 twice more. While all were sound it read 1,
but for the first 8 s of the new valley, in which it read 0.

A second reader of the abstention found that **a peer which had abstained once was not waited for again.** Its question stayed open, with its second used up. So a later status left it out, though it was long since free to vote, unless it was in the last certificate.
A question is now asked anew if its roll call has ended and the peer has been seen since. `a_peer_that_abstained_from_an_earlier_roll_call_…` fails without that.

The low margin of a new valley is older than the abstention, and errs low. Four real nodes were asked every second. With `ad12451` the margin was -1 for 3 s, and 1 from 4 s on. With the abstention it was 1 from 4 or 5 s on, in three runs, and so it was
in two valleys that mixed the two programs. After a restart it was 1 again within 7 to 13 s in all of them. `docs/operating.md` now says so.
By reading, an abstention counts only with the nonce that was sent to its peer, and leaves out only that peer. A liar can so make a status take a second longer, as it could by answering only now and then. The message has its seed for the fuzzer.

A third reader went through that mend by reading alone, and found no fault. A peer that abstains and then dies is waited for once more, and no oftener. While a question is dropped and not yet asked anew, the roll call stays open.

That reader also checked the former expected failure. Its old input was a plain answer, which is just what the honest test gives and demands the opposite of, so no program could pass both. The new one keeps the history and the assertion,
and repeats it five times. With the two tests that a real node abstains, it is as strict.

A later reader attacked the renewed question with 1,000 roll calls of one node, 0 to 6 s apart. Its peers changed at random between answering, abstaining and being dead, and old answers were replayed. None was counted that had not been free to vote for 3.1 s.
After a pause of 2.5 s or more, none that answered and had never been dead was left out, unless a peer that always answered was too. The longest roll call took 2.05 s, and 2.3 s when that peer could fail as well.

## What it cost

A status can take a round trip longer in a quiet valley, and a second longer once after a death. A node that is watched probes up to all its peers every 2 s, 64 at a time, and a peer that does not answer five times a second while it would be listed.
The count of voters in a node's own log has no roll call behind it, and can be too low in a quiet valley.

An abstention is a further message in version 1 of the wire. Only a marked probe brings one, so an older program gets none, and counts as it did. A peer that abstains is asked as often as one that is silent, and while it does, a status takes a second longer unless another was asked for in the last second.

## A disk that hangs while the valley rests

That showed only with the next round, since no node wrote before it. A node that has ended no sync for a second now *tries its disk* before it answers a roll call: it syncs a record that changes nothing, and answers when that has ended.
A peer that asks again meanwhile gets an abstention. The node that calls the roll tries its own disk too, and leaves itself out once the trial has taken a second.
To abstain at once, and answer only the next question, would need two exchanges of five to get through. By calculation that leaves out 6% of sound peers at 20% loss, where one exchange leaves out 0.6%, so it was not built.

`a_node_whose_disk_hangs_while_the_valley_rests_abstains` was the expected failure, and keeps its history and assertion. It repeats the first question after the disk has hung, as a real caller does. All other questions in these tests must be answered at once.
The two tests `a_resting_node_…` cover a single question, a disk that is only slow, the limit on trials, and the node's own count.

It costs a sync a second at most, whoever asks, and none in a valley that is busy, stalled or unwatched. A status of a quiet valley waits for one sync more. A node whose syncs take about a second can be left out, which errs low.

A second reader ran four real nodes at rest, beside four of `edfd33b8`, and did not break it.

| Trial | `edfd33b8` | With the disk's trial |
|---|--:|--:|
| A node's syncs in a minute in which nobody asks | 10 | 10 |
| The same while each node is asked for its status up to 20 times a second | 80 | 120 |
| Statuses of 30 that count a node which the quorum needs, for syncs of 0.3, 0.6, 0.8 and 1.2 s | all | all |
| The median and the longest wait of 24 readings, while that node's syncs take 0.8 s and it is asked ten times a second | 2.0 s; 2.5 s | 2.2 s; 2.5 s |
| When a node whose disk has filled stops, while it is asked | after 2.7 s | after 2.7 s |

So a vote can wait behind a trial's sync, as it could behind a round that a status had called. A slow node that no quorum needs was left out of nearly every status by both programs. By reading, the polls for reads do not wait for a trial.
Also by reading, the abstention to a second question uses up the nonce that the held answer bears. So after a sync of over 200 ms it takes one more question to count the node.
The changed helper still demands an answer or an abstention, and not both, and a new test covers the single question. So that reader found the tests as strict. A later one [did not, and restored the helper](../reports/outside-check.md#the-tests-that-were-changed-after-edfd33b8).

## A recount

A dead node still counted for 3 s, which was thought unavoidable, since a silent node may only be slow. But a count may err low. So a request now starts a *recount*, which takes only signs of life from after its start,
and gives each peer a second. There is one at a time, 10 ms apart for each node and 1 s at most, and a request that comes during one waits for the next.

On four real nodes, a status took 0.06 to 0.13 s. One that was asked for just after a `kill -9` gave the lower margin after 1.1 s. It was not timed in a large valley, where loss should make a second usual.
`the_margin_leaves_out_a_peer_that_died_two_seconds_ago` was the expected failure.

## What is left

A liar that answers the roll call counts until four rounds have passed without its vote, as `known_issue_the_margin_leaves_out_a_liar_that_answers_the_roll_call_and_does_not_vote` shows.
Its messages are just those of the correct peer in `a_peer_that_was_too_slow_for_the_last_round_counts_once_…`. And no proof of a vote could end that: a liar may vote in every round until the operator stops a node, and in none after.
So a margin speaks of correct nodes only, and an operator must take off the liars that there may be.

A node whose disk hangs counts for up to a second, since strangers may not make it sync more often.
The expected failure is `known_issue_the_margin_leaves_out_a_node_whose_disk_hung_…`.

Three ways to close that second were reasoned about, and none was built.

| Option | Why not |
|---|---|
| Answer only after a sync that the question starts | Any liar could keep a node's disk busy, and a vote waits behind such a sync |
| The same, ten times a second at most | A resting node of 1,000 that are all scraped every 15 s is asked 66 times a second, so its card would take ten times the syncs |
| Keep one trial a second, and let the question wait for the next | A roll call waits a second, so sound nodes would be left out whenever two people ask |

Each would cost readings or disks, and a disk can still hang between the answer and the operator's act. So [the fault model](../../docs/storage.md#the-fault-model) states both limits.
