# R2: a liar that keeps having the authors dismissed piles up rounds

Status: partly fixed.

A liar now adds about 25 rounds in each minute of an outage, where it added about 150. After five minutes the pile has 190 rounds and not 745. It is now [bounded only far deeper](#a-bound-on-memory), and the valley can still take over 5 s to resume.
A further rule, backing, did bound it in valleys of up to 128. It brought stalls that need no liar, and [was undone](#backing-was-tried-and-undone).

## How it showed

One node of four is away, so the quorum needs the liar. In one round of three it holds back its echo until the authors time out, signs the timeout votes, and readies nil. It signs no seal.
After five minutes, 745 rounds had piled up, a node held 9 MB, and the valley took 7 s to resume. After 29 minutes an earlier run had 1,880 rounds and 26 MB. Traffic stayed flat.

## The cause

Each dismissal truly needs three further rounds as anchors, so [the limit on rounds](bug-k5-h6-r1-rounds-pile-up.md) gives way. We had argued that no rule could help, since the correct nodes see just what a slow network would show them.
That overlooked that these dismissals are of no use. Every correct node had echoed the same vertex, so the slot needed only the absent node's echo. A dismissal helps only if some correct node lacks the vertex or has echoed another, and that node knows it.

## The fix

At the limit, a node votes against an author by itself only if it is such an **accuser**. It then sends an **appeal**, and the others vote too. Liars can appeal without cause, so the time between a peer's granted appeals doubles up to 10 s, for each lane,
until a seal covers their rounds. Nodes wait before they give up a round, and not before they begin one. So when the absent node returns, a round is open and needs only its echo. [The protocol](../../docs/protocol.md#bounds) has the rule.

Our own attacks on that found four more things, which are mended too:

- **A liar won every term of one lane, and failed it.** The two correct nodes each had a lane, and so let it stand first. That piled up 443 rounds in 100 s, with no appeal. At the limit a node now stands even if it has a lane.
- **Each old seal that a liar handed out earned it nine more rounds** for a claim to have lost its journal. A claim now counts once until its rounds are sealed.
- **The returning node found the pile's last certificates only by chance,** which once took 3 s. In a long pile it now asks for them as quickly as for the rest.
- **The pile multiplied a period that the outage had lengthened,** to 1.5 s a round. It now adds to the period.

Later attacks found two more:

- **A node's own vote after 20 s doubled with each use.** That vote is the last resort when no appeal counts. After a storm of 900 s in which no appeal arrived, the valley was still stalled after 120 s. The wait no longer doubles,
  and in seven seeds the valley resumed in 0.6 to 17.6 s. A liar gains nothing, since its appeal is granted sooner.
- **A node that was frozen through the outage took 5 to 15 s to catch up.** A node probes quickly only while it holds a certificate of a round that it has not entered. A restarted node gets the highest in the answers to its greeting.
  A frozen one greets nobody, so it entered the few rounds of each reply, took itself to be level, and went back to slow probes of random rounds. In a pile of 32 rounds or more, the reply to a probe now has a certificate of the highest round too.
  With a trial of this, in nine seeds with about 126 rounds, the valley resumed in 2.0 to 2.8 s. Those runs still had backing, and the test's eight seeds pass without it.

## The test

`a_liar_that_keeps_having_authors_dismissed_piles_up_no_rounds` was the expected failure, and has the same liar and assertion. Two more in `plots.rs` have a liar that also appeals, stands for every lane and claims a lost journal,
and they time the resumption. Three in `piles.rs` cover single rules, and three planted bugs named `pile-…` take parts out.

`a_long_storm_in_which_no_appeal_arrives_leaves_no_long_stall` fails with the planted bug `pile-own-vote-doubles`. `a_node_that_was_frozen_while_rounds_piled_up_catches_up_in_time` was an expected failure, and has kept its seeds and limit.
So have `a_long_storm_that_hides_an_election_for_long_stalls_no_deep_pile` and `a_cut_link_in_a_bare_quorum_does_not_delay_a_deep_pile`, which backing had broken.

## Attempts to break it

Each row is 18 seeds of four real machines on a network in memory, half of them with 20% loss. The outage lasts five minutes.

| The liar | Rounds after one minute | After five | The valley resumes in |
|---|--:|--:|--:|
| Holds back echoes and appeals, with the rules on appeals and standing taken out | 164 to 169 | 421 to 423 | 2.0 to 19 s, and over 5 s in 11 seeds |
| The same, with them, but with no cap on the time between appeals | 94 to 97 | 121 to 124 | 2.0 to 2.9 s |
| The same, with the cap of 10 s, as it is now (six seeds) | 97 to 99 | 187 to 189 | 2.1 to 4.3 s |
| Signs all but seals, and stands and fails | 77 or 78 | 80 or 81 | 2.0 to 2.1 s |

With two liars of seven the pile reached 162 to 181 rounds, and with three of ten 246 to 257, in four seeds each. Those valleys resumed in 2.0 to 4.7 s.
The limit itself is 67 rounds, and 2 s of each resumption are the returning node's fence. None of the drills' liars plays this, so it was not run on real processes.

The danger is a slot that needs a dismissal, and that no node appeals against. So the rule was applied at all times, and not only at the limit, with the vote after 20 s taken out. All of 600 seeds of the swarm passed so.

A second reader (a model) broke the first version with no liar. A bare quorum of three needed a node that could neither send nor get vertices, so it alone appealed, term after term. In the last term it missed the tickets too, and echoed a vertex of its own.
Then the links were mended, and the valley waited for that node's next appeal. The time between appeals now stops doubling at 10 s, and `a_long_storm_does_not_use_up_the_appeals_of_a_correct_node` is that run.

| The storm's length in seconds, one seed each | 500 | 600 | 700 | 800 | 900 | 1,000 |
|---|--:|--:|--:|--:|--:|--:|
| Seconds to resume, with no rule on appeals | 11 | 10 | 21 | 7 | 10 | 10 |
| With no cap | 17 | 18 | 37 | 2 | over 120 | over 120 |
| With the cap | 6 | 10 | 12 | 11 | 12 | 10 |

The same reader wrote `a_bare_quorum_resumes_after_a_storm_at_the_limit_on_rounds`, a search with cut links, withheld vertices, power cuts that make nodes forget appeals, and liars. No seed stalled: 32 on four and seven nodes resumed within 3.7 s, and 16 on 13 and 40 nodes within 4.4 s. In a fifth of them the pile stayed far below the limit.
The former expected failure has kept its liar, seed and assertion. The test of the appealing liar has kept its limits and lost the words "ever fewer" from its name. Nothing was run on real processes.

A third reader let the appealing liar go on for 25 minutes (`STRETCH_S=300`, one seed). With the cap, 638 rounds piled up, a node held 5.4 MB, and the valley took 6.8 s to resume, which is over the promised 5 s.
Without the cap that was 139 rounds, 2.4 MB and 3.5 s. So the cap brings this bug back in a long outage. It was kept, since the stall that it ends needs no liar and lasted over 120 s.

On three real processes of four, a firewall dropped one node's datagrams of over 400 bytes both ways for seven minutes, under load. A reading was saved 0.2 s after that ended.
But rounds went on being sealed meanwhile, and the pile was only 27 rounds at the end, so that run says nothing of appeals at the limit.

## Backing was tried, and undone

A liar's appeal looks just like that of a correct node which has echoed a losing candidate. But that holds only while a node can get into such a split with nobody else knowing. So in `edfd33b8`, over 30 rounds past the limit, a node first told its peers
that it *backed* an author, and echoed only once a quorum had. Any split then had more than f correct witnesses, and it took the appeals of more than f nodes. After 25 minutes the pile had 122 rounds. On four real processes it stood at 108 after 210 s.

Backings are not signed or passed on, so one cut link stalled a bare quorum for good. Backing therefore became only a delay of 10 s. But a node that missed an election's tickets for that long split the echoes as the only witness,
and the others waited for their own vote, which had doubled. With no liar, the stall could last as long as the outage had.

That stall and the liar's rounds cannot both be bounded by a rule on when to vote, for the other nodes see the same in both: one peer appeals, and no certificate comes. If they give way within some time, a liar has three rounds in each such time.
So once the doubling was gone, backing only slowed the pile, to about 11 rounds a minute. We then ran both side by side, each with no doubling, as real machines on a network in memory:

| The case | Runs | With backing: rounds, and seconds to resume | Without |
|---|--:|--:|--:|
| One liar of four, 25 minutes | 3 | 347 to 352; 2.0 to 2.1 | 636 to 639; 2.0 to 2.1 |
| One liar of four, an hour | 1 | 693; 2.1 | 1,225; 2.1, in the later review |
| Two liars of seven, 7 minutes, 20% loss | 1 | 155; 2.0 | 419; 2.0 |
| Two liars of seven, 25 minutes | 1 | 389; 2.0 | 871; 2.0 |
| Three liars of ten, 7 minutes, 20% loss | 4 | 157 to 159; 2.1 to 2.7 | 479 to 482; **2.1, 6.4, 10.2 and 12.9** |
| A deep pile, then a bare quorum with one cut link | 6 | **10.7 to 25.8** | 1.5 to 1.8 |
| The same after power cuts, and half the nodes hear no backing | 6 | **3.0 to 12.4**, over 5 in five | 0.5 to 7.9, over 5 in one |
| A storm of gusts in a deep pile, then a bare quorum | 30 | 0.2 to 8.3, over 5 in one | 0.2 to 2.2 |
| A storm of 900 s that hides an election | 6 | 1.2 to 2.1 | 0.9 to 1.8 |

In the last row the pile had about reached the 30 rounds in every 90 that needed no backing. Elsewhere such a split waits for the vote after 20 s.
These liars did not time their last dismissal to the absent node's return, so a worse case may lie between the runs. Nothing in this comparison was run on real processes.

**We judged that the old bug is not the worse one.** Both only lengthen an outage of minutes by seconds, and neither touches safety. The old one takes liars that play this very attack for minutes, while too few correct nodes are up.
The new one was at least as long, and takes no liar: a storm that lets votes through and no vertices, and then one cut link, or a peer with an older program. Backing also did nothing for valleys of over 128 nodes, and no longer gave a bound.
To begin it deeper, where resuming is late anyway, would have kept both bugs and all its rules for the sake of a slower growth. So it is gone, and appeals are as in `ad12451`, but for the doubling.

The tests of its single rules and their planted bugs went with it. The two tests of a bound against appealing liars are expected failures, with their assertions, liars and seeds, though those liars have nothing left to back.

### A review of the undoing, and of the two later fixes

A second reader compared the code with `ad12451`. The rules on appeals, echoes and timeout votes differ from it only by the doubling and by unrelated fixes. Backing only ever delayed an echo or a timeout vote, so no rule of safety has changed.

**Slow valleys.** The node's own vote comes on top of the usual timeouts, which follow the links and wait for the node's own disk. A bare quorum of three in a pile of 72 rounds was run with and without the doubling, one seed each, on a network in memory.
With round trips of 3 to 15 s, or syncs of 8 to 60 s, both saved a reading in the same second and dismissed no further author. With round trips of 16 s or more, neither saved one in 25 minutes. Thin links and full vertices were not tried.
With no liar, a pile stayed at 67 to 69 rounds for 15 minutes when half the nodes were dead, when two took turns to be up, and when the third had lost its disk.

**The top certificate** is charged to the peer's budget for replies like the dozen after it, and a liar could always show any certificate. That was only read.

**Real processes.** Four nodes took about 300 readings a second, and two were killed and restarted. Then one was frozen, and for 210 s the nodes of a trial build took no shards and voted for no seals. Each row is one run. Every confirmed reading was in the log once, and the audit of all four copies passed.

| Nodes of `edfd33b8` in the final quorum | Rounds | The quorum | Seconds to resume |
|---|--:|---|--:|
| None | 136 | The three that ran | 0.2 |
| None | 128 | Needs the frozen node | 1.9 |
| One | 106 | The three that ran | 10.7 |
| Two | 108 | Needs the frozen node | 11.7 |

In three earlier runs of seven minutes, the frozen process was gone before it was to be woken, with nothing in its log, and we did not find what had ended it. The one run that did not need it resumed in 10.7 s, with one node of `edfd33b8`.

**The tests.** The three former expected failures, and the two tests that became such, have kept their assertions and seeds. What the deleted tests showed of a two-faced author and a cut link is still in `an_author_that_gives_one_node_another_vertex_does_not_stall_a_deep_pile` and the stricter test of a cut link,
which passed six more seeds each. The two searches of storms have lost only faults that no longer exist, and have kept their limits. They passed 36 seeds each, of which eight in all took 5.9 to 19.8 s to resume.

One guard had been lost. With the own vote fixed at 20 s, all four tests of long storms passed with no cap on the time between appeals. `however_high_the_pile_one_peers_appeal_is_granted_within_ten_seconds_of_its_last` now fails without it, as the planted bug `pile-appeals-ever-further-apart` shows.
Without that cap, one liar of four had 158 rounds in seven minutes and not 229, but the long storm with no liar took 17.8 s to resume and not 6.9 s. So the cap stays.

The reader agrees with the undoing, as a close call. Against liars the program is now worse than `edfd33b8`: their pile has no bound again, and three liars of ten made the valley miss the 5 s in three runs of four.
But that harm grows slowly. After an hour with one liar of four, in one run, 1,225 rounds had piled up, a node held 8.9 MB, and the valley resumed in 2.1 s.

## A bound on memory

Each round of a pile adds 4 ms to the period, so a pile grows with the square root of time. At about 6 kB a round, arithmetic gives 128 MB after some ten days of this attack.
We tried a period that also doubles as the pile grows, with one appealing liar of four, on real machines in memory:

| The period doubles | Rounds after 10 minutes | After 25 |
|---|--:|--:|
| Never | 261 | not run |
| With every 16 rounds | 160 | 180 |

Those valleys resumed in 2.0 s, since a round was open. But one that needs three further rounds would then wait for minutes, and a storm can bring such a pile with no liar.
So the doubling begins only past 4,096 rounds, which take nine hours, and comes with every 256. A pile now stays under 8,400 rounds for ten years, as `ten_years_of_rounds_that_are_never_sealed_fit_in_memory` reckons. That is about 50 MB among four nodes.
That test was not seen to fail when it was written. We later took the doubling out, and it failed with 397,089 rounds. It checks the formula, and measures no memory.
Nothing changes in a shorter outage. After a day of the attack a round takes about 3 minutes, where it took 26 s. No run was that long.

Heats, and a vertex that stands for the failed rounds below it, would keep the pile low and the resumption quick. Each needs a new kind of vote and a new ordering rule, and neither has been built.

## What it cost

Backing's message is still read, and ignored. A node of `edfd33b8` gets none from later ones, so deep in a pile a quorum that needs it waits 10 s, once or a few times.
Since a node's own vote no longer doubles, a fault that lets vertices and timeout votes through, but no echoes or seals, piles up about nine rounds a minute. In 15 minutes that was 198 rounds, and 84 with the doubling.
In a pile of 32 rounds or more, a reply to a probe can have one more certificate.

The wire has a new message, within version 1. A node of `65501da` drops a datagram that holds one and sends none, so in a mixed valley a dismissal at the limit can take 20 s.
If links are so bad that a correct node has to appeal again and again with no seal between, its appeals too are granted later, by up to 10 s. Any other accuser's appeal will do meanwhile.

## What is left

A liar that keeps appealing has a dismissal in each lane every 10 s, in a valley of any size, since no rule here depends on the size. `known_issue_a_liar_that_keeps_appealing_piles_up_no_rounds` and
`known_issue_liars_that_keep_appealing_add_no_rounds_to_a_deep_pile` show it. Each liar also has nine rounds for a lost journal, once. So 333 liars that a quorum needs can add thousands of rounds, which slow down as they pile up. That was not run.
A backing that is signed and added up like any vote would need neither every link nor a time limit. It would be a third stage of voting, and was not built.

After a long storm with no liar, a bare quorum can wait for timers that the storm has doubled, for its one accuser's next appeal, or with no appeal for 20 s. The tests of such storms took up to 7.8 s, and 17.6 s with all appeals lost.

A liar that wins an election can fail that term, as any author can. It wins one in three, and a correct author then stays.

An attacker who lets the correct nodes' votes through, but no vertices and no votes for seals, makes accusers of them all. The pile then grows with the square root of time, as `known_issue_an_attacker_on_every_link_piles_up_no_rounds` shows.
No rule on when to vote can bound that and resume within 5 s. Take two runs that are the same until some moment: in one the attack goes on, and in the other the links are mended and the authors have died. In the second the nodes must dismiss them within seconds,
so they do so in the first, and the attacker can repeat that. A cure would let a vertex stand for all the failed rounds below it, so that they could be forgotten without a seal. That changes the ordering rule, and was not tried.
