# R2: a liar that keeps having the authors dismissed piles up rounds

Status: partly fixed.

In a valley of up to 128, liars now bring the pile to about 100 rounds, and then add three each time that the outage doubles. After 25 minutes it had 122, and the valley resumed in 2.1 s, where it had 638 and took 6.8 s.
In larger valleys each liar still adds about 25 rounds a minute. An attacker on the correct nodes' own links can still pile them up in any.

## How it showed

One node of four is away, so the quorum needs the liar. In one round of three it holds back its echo until the authors time out, signs the timeout votes, and readies nil. It signs no seal.
After five minutes, 745 rounds had piled up, a node held 9 MB, and the valley took 7 s to resume. After 29 minutes an earlier run had 1,880 rounds and 26 MB. Traffic stayed flat.

## The cause

Each dismissal truly needs three further rounds as anchors, so [the limit on rounds](bug-k5-h6-r1-rounds-pile-up.md) gives way. We had argued that no rule could help, since the correct nodes see just what a slow network would show them.
That overlooked that these dismissals are of no use. Every correct node had echoed the same vertex, so the slot needed only the absent node's echo. A dismissal helps only if some correct node lacks the vertex or has echoed another, and that node knows it.

## The fix

At the limit, a node votes against an author by itself only if it is such an **accuser**. It then sends an **appeal**, and the others vote too. Liars can appeal without cause, so the time between a peer's granted appeals doubles up to 10 s, for each lane,
until a seal covers their rounds. Nodes wait before they give up a round, and not before they begin one. So when the absent node returns, a round is open and needs only its echo. [The protocol](../docs/protocol.md#bounds) has the rule.

Our own attacks on that found four more things, which are mended too:

- **A liar won every term of one lane, and failed it.** The two correct nodes each had a lane, and so let it stand first. That piled up 443 rounds in 100 s, with no appeal. At the limit a node now stands even if it has a lane.
- **Each old seal that a liar handed out earned it nine more rounds** for a claim to have lost its journal. A claim now counts once until its rounds are sealed.
- **The returning node found the pile's last certificates only by chance,** which once took 3 s. In a long pile it now asks for them as quickly as for the rest.
- **The pile multiplied a period that the outage had lengthened,** to 1.5 s a round. It now adds to the period.

That left a liar one appeal in each lane every 10 s. Its appeal looks just like that of a correct node which has echoed a losing candidate, so we had argued that a longer wait for the one is a longer stall for the other.
But that holds only while a node can get into such a split with nobody else knowing. So **over 30 rounds past the limit, a node first backs an author, and echoes only once a quorum has.** Any split then has more than f correct witnesses,
who have backed the loser or have restarted. Only they appeal, and it takes the appeals of more than f nodes. The liars' own are worth nothing there. Shallower piles are handled as before.

## The test

`a_liar_that_keeps_having_authors_dismissed_piles_up_no_rounds` was the expected failure, and has the same liar and assertion. Two more in `plots.rs` have a liar that also appeals, stands for every lane and claims a lost journal,
and they time the resumption. Three in `piles.rs` cover single rules, and three planted bugs named `pile-…` take parts out.

`a_liar_that_keeps_appealing_piles_up_no_rounds` was the second expected failure, and has kept its liar, seed and limit. In `liars_that_keep_appealing_add_no_rounds_to_a_deep_pile` the liars also play along with the backing.
Four executions named `deep_in_a_pile_…` cover its single rules, with three planted bugs named `deep-pile-…`.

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

A second reader broke the first version with no liar. A bare quorum of three needed a node that could neither send nor get vertices, so it alone appealed, term after term. In the last term it missed the tickets too, and echoed a vertex of its own.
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

With backing, against liars that appeal, stand, back and claim lost journals, one seed each:

| Nodes, liars, loss | The outage | Rounds after two minutes | At the end | Resumes in |
|---|--:|--:|--:|--:|
| 4, 1, none | 25 minutes | 104 | 122 | 2.1 s |
| 4, 1, 20% | 25 minutes | 103 | 121 | 2.2 s |
| 7, 2, 20% | 7 minutes | 107 | 113 | 2.0 s |
| 10, 3, 20% | 7 minutes | 110 | 116 | 2.6 s |

The storm of 900 s that broke the first version now leaves 117 rounds, and the valley resumes in 0.7 s.

`a_bare_quorum_resumes_after_a_storm_deep_in_a_pile` keeps tickets, vertices and backings from random nodes, cuts links and power, and then leaves just a quorum. Of 48 seeds on four to ten nodes, none stalled. One took 8.7 s to resume, which was not traced, and the rest 3.6 s at most.

On four real processes, one was dead for 210 s, and a trial liar held back its votes as above, appealed and backed. The pile reached 87 rounds within 35 s, and stood at 108 for the last minute. Readings were saved again within 3 s of the dead node's start.

A second reader of the backing stalled a bare quorum of three in two ways, with real machines on a network in memory. Both are mended, and each has a planted bug.

- **An author gave one node a vertex that it could not justify, and the others a sound one.** That node backed nothing and asked for nothing, and no echo showed the difference. The liar kept its lane until the vote after 20 s, which doubles.
  An accuser now shows the header that it holds. The liar then went after 6.6 s, where one that sends nothing goes after 7.1 s. The test is `an_author_that_gives_one_node_another_vertex_does_not_stall_a_deep_pile`.
- **One link between two of the three was cut.** Votes find a way round that, and with no pile readings were saved at once. Backings do not, and the valley was still stalled after 300 s. The first mend let more than f backers do from 3 s before the vote after 20 s,
  and it resumed in 18 s. The rule below has replaced that. The test is `a_cut_link_in_a_bare_quorum_does_not_stall_a_deep_pile_for_ever`.

That reader found the changed tests as strict as before, and saw the first three planted bugs named `deep-pile-…` caught. No liar of the swarms appeals, so only the tests named here are known to reach a deep pile. The seed that took 8.7 s is still not traced.

That mend left a stall for good, where a needed node heard no more than f backers. So a third reader made **backing only a delay**. A node that lacks nothing else echoes after 10 s, with any number of backers. And after 60 deep rounds come 30 that need no backing, in turn.

The argument has two cases. If dismissals stop, each node's wait ends and it echoes what `ad12451` would. A dismissal that is still needed then comes by the vote after 20 s, which asks for nobody's appeal.
If dismissals go on, each adds rounds, so the pile comes again and again to 30 rounds that are handled just as in `ad12451`. This assumes that a needed node hears some peer, and runs for the length of those waits without a restart.

- `a_deep_pile_is_sealed_though_backings_stay_lost` is a random search. Its storms cut links, hide tickets, cut power to some nodes or all, and wipe a disk. Afterwards a link may stay cut, half the nodes hear no backing, and any liars appeal, stand, write two vertices and sign nothing.
  In the seeds with a wiped disk all nodes stay, and in the others just a quorum. All 43 runs on four and seven nodes resumed, from piles of 104 to 218 rounds: 6 within 5 s, 28 in 10 to 15 s, and 9 in 21 to 33 s.
  No run stalled, so none was compared with `ad12451`. Its program was not run in a mixed valley: lost backings stood in for it.
- With the wait never ending, `nodes_that_hear_no_backing_do_not_stall_a_deep_pile` and the test of the cut link were still stalled after 600 s.
- **A plain wait of 10 s was tried first.** A node that is cut off during an election takes itself for the winner of every lane, and so echoed its own vertices. After a storm of 900 s the valley then stalled for over 120 s.
  The second half of the wait now begins only when a peer is heard. The valley resumes in 0.7 s, in `a_node_that_is_cut_off_in_an_election_does_not_split_a_deep_pile`.

That reader planted by hand the bugs `deep-pile-accuser-shows-no-header`, `deep-pile-needs-every-link` in its new form, `deep-pile-always-needs-backing` and `deep-pile-waived-while-cut-off`. Each test failed as it should.

A further reader set **liars alone** against the wait of 10 s, with real machines on a network in memory that lost nothing. While f correct nodes were away, the liars deepened the pile and appealed. They showed tickets up to 16 s late and to only some nodes,
backed for only some, and wrote no vertex, one or two. Then they fell silent, and the absent nodes came back. Each correct node's echoes and readies were compared with its earlier ones. In no run was there a double vote, a fork or a long stall.

| The absent nodes | Runs, on four or seven nodes | The outage | Rounds | Resumes in |
|---|--:|--:|--:|--:|
| start again | 34 | 3 to 43 minutes | 109 to 120 | 2.2 to 5.7 s |
| start again, and the others lose power about every 25 s | 12, all on four | 4 to 6 minutes | 135 to 201 | 2.2 to 2.8 s |
| were frozen and cut off, and go on | 20 | 4 to 6 minutes | 110 to 114 | 4.7 to 15.1 s |

- Liars alone did not reach the rounds that need no backing. With restarts they did, and the pile grew by 10 to 20 rounds a minute.
- **A node that goes on without a restart can take over 5 s to catch up with a pile.** In the slowest run it went through 108 rounds in about 14 s, and the seal followed at once. Why it is slower than a node that starts again was not traced. It is [left open](#what-is-left).
- In six more runs only votes and certificates passed between the correct nodes for 45 s of an election, beside a liar. They resumed in 2.2 to 14.8 s, so these did not bring the long stall either.

## What it cost

Backing is a further message within version 1. Deep in a pile, each echo waits for it, by up to 0.4 s and any loss. A node that does not know the message backs nobody, and nothing warns of that. A quorum that needs one, or that has a cut link,
waits there for 10 s, once or a few times. No mixed valley was run.

The wire has a new message, within version 1. A node of `65501da` drops a datagram that holds one and sends none, so in a mixed valley a dismissal at the limit can take 20 s.
If links are so bad that a correct node has to appeal again and again with no seal between, its appeals too are granted later, by up to 10 s. Any other accuser's appeal will do meanwhile.

## What is left

**Backing has brought a stall of its own, which ends but can be long.** A node that hears its peers and none of an election's tickets for 10 s echoes its own vertices. If a bare quorum needs it, its appeal is the only one, and the others wait for their vote after 20 s.
That has doubled with each such vote, so it can be about as far off as the outage was long. After a storm of 900 s the valley was still stalled after 120 s, where it resumed in 1.4 s with backing switched off.
`known_issue_a_long_storm_that_hides_an_election_for_long_stalls_no_deep_pile` shows it. By the rules, one more node or a restart of the nodes ends it, which was not run.
A longer wait for backing would make it rarer, and every cut link dearer. A cap on the doubling would bound it, and give liars a steady rate of rounds again. Neither was tried.

It also makes a bare quorum with a cut link wait out those 10 s: `known_issue_a_cut_link_in_a_bare_quorum_does_not_delay_a_deep_pile` takes 11 s.

Valleys of over 128 nodes do without backing, since each node would have to hear from a quorum. There a liar that keeps appealing still has a dismissal in each lane every 10 s. A signed backing, added up like any vote, would do for them, and was not built.
Each liar also has nine rounds for a lost journal, once. So 333 liars that a quorum needs can still add thousands of rounds, which slow down as before. That was not run.

A liar that wins an election can fail that term, as any author can. It wins one in three, and a correct author then stays.

An attacker who lets the correct nodes' votes through, but no vertices and no votes for seals, makes accusers of them all. The pile then grows with the square root of time, as `known_issue_an_attacker_on_every_link_piles_up_no_rounds` shows.
No rule on when to vote can bound that and resume within 5 s. Take two runs that are the same until some moment: in one the attack goes on, and in the other the links are mended and the authors have died. In the second the nodes must dismiss them within seconds,
so they do so in the first, and the attacker can repeat that. A cure would let a vertex stand for all the failed rounds below it, so that they could be forgotten without a seal. That changes the ordering rule, and was not tried.
