# What keeps slow links between sites from starting a storm?

Among 1,000 real nodes in ten sites, 300 ms of jitter at four sites took the traffic across the middle to 4.2 and 4.7 times its calm rate, with no cap, liar or full processor.
Figures are Mbit/s across the middle, both ways together, at 2,000 readings a second and 15% loss. They are simulated unless they say otherwise.

## The trace

The simulator shows the same storm. This is one seed of 1,000 nodes.

| | Calm | First second | Fifth second | Why |
|---|--:|--:|--:|---|
| Repairs and their requests | 0.3 | **31** | 2.7 | Scouts double with each request that brings nothing. Requests were 45 ms apart and shards 600 ms late, so whole sites became scouts |
| Votes | 0 | 18 | **18** | A third attempt goes to six root aggregators. Every node made one, though its site's sum already held its vote |
| Sums | 5.0 | 14 | **15** | Later attempts have 11 and then 22 aggregators in each site, and each sends to 15 roots |
| Probes and replies | 1.9 | 20 | 9.1 | Every node surveys at the same moment |
| Certificates | 1.5 | 6.5 | 5.0 | They are the replies to all that |
| Offers and replies | 2.4 | 6.7 | 3.4 | |
| Pushed shards | 9.6 | 7.4 | 9.6 | |
| All | 21 | 104 | 68 | |

The six calm sites measure a median round trip of 40 to 90 ms, but every quorum needs rough nodes. So their timers stay too short for as long as the weather lasts. Each rule that then widens a node's ways was made for one unlucky node, and a hundred follow it at once.

**The bursts of probes in calm weather were wide surveys.** A node that has no lane makes one every 30 s at most, and a sign of a queue is kept until then. So all 1,000 made one as the weather began, and again 30 s later.

**Comparing clocks did not grow without end.** A node asks each peer in turn, ten a second, and then rests for 18 minutes. But all nodes begin within the same minute, which gave 7 Mbit/s. A node of a large site now spaces its questions to other sites as it does its probes, so a site asks as often as 20 nodes would.
At 100 nodes a site a comparison then takes about 10 minutes and not 2. A node that has no time of day at all still asks at the full pace.

## The design

**One budget for each site and kind of errand,** in `peers/budget.rs`. Nodes cannot tell each other what they spend, since liars would claim it all. So each keeps its own account, and books an errand as if every carrier of its site had run it.
An errand names its *crowd*, the nodes that are as much called to it. The site's first scout needs a hundredth of the balance that an errand of all nodes does. A node that cannot pay stakes its balance at fair odds, so the right share of a crowd goes and no errand is ever too dear.
Savings and debts fade within a second, which saves a limit for each.

**A budget alone cannot tell a slow site from a captive,** since liars can mimic any weather. What liveness needs is therefore free, and bounded by roles that do not grow with the site:

- A site's four first aggregators reach two samples of roots.
- They answer a repeated vote with their sum. That is an old message, so the wire is unchanged. A vote with no such answer goes abroad as before. One with an answer goes only in its 6th, 12th and 24th attempts, since a liar may show a sum and keep it.
- A vertex's first scout goes free, with pauses that grow from 250 ms to 1 s. The second does after one such pause.
- A request is repaid twice if most of the vertex then comes from other sites. So a captive's means double with each vertex, and a correct site's do not, as its relays hand on what any scout gets.
- While the quorum is bare, budgets go eight times as far.

Nothing that a peer asks for is booked, so liars cannot spend a node's budget by asking.

## What it gains

The ratio is that of the worst 2 s to the calm rate. Nothing else differs between the two programs, so both still dismiss correct authors, about four in a run.

| Jitter of 300 ms at 40% of the nodes | Ratio before | After | p99 before, s | After |
|---|--:|--:|--:|--:|
| 300 nodes in 3 sites, the median of 90 seeds | 3.6 | 2.1 | 3.5 | 3.2 |
| The worst of those seeds | 16.9 | 4.0 | 6.8 | 5.7 |
| 250 real nodes in 5 sites, in turn on a quiet machine | 3.1, 3.0, 3.1 | 2.3, 1.6, 1.9 | 4.3, 4.0, 3.8 | 4.3, 3.6, 4.4 |
| 1,000 nodes in 10 sites, one seed, nearly the final program | 4.7 | 1.9 | 2.5 | 3.0 |
| 1,000 real nodes, one run, an earlier trial | 4.2 | 2.4 | 3.3 | **7.2** |

Thirteen seeds took over 4.5 s before, and five after. One seed before was killed, probably for memory, and is left out. So the budget cures the bytes and does little for the time, which dismissals decide.
On 1,000 real nodes the first 2 s of the weather had 1.8 times the calm rate, against 4.0. The worst 2 s were the backlog after the stall. The calm rate was the same for the whole minute, with no bursts of probes and no comparisons of clocks to speak of. The busier way of the middle link carried 12.8 Mbit/s over the whole run.

The parts were not switched off one by one, since each has its own kind of message. These are the worst 2 s at 300 nodes in ten sites, over three seeds before and two after.

| | Before | After |
|---|--:|--:|
| Repairs and their requests | 21 to 29 | 9 to 10 |
| Probes and replies | 16 | 3.6 to 3.9 |
| Sums | 11 to 12 | 4.6 |
| Votes | 6 to 7 | under 1 |
| Certificates | 6 to 7 | 2.0 to 2.3 |
| Offers and replies, which have no such budget | 7 to 9 | 8 to 9 |

**What is left** is the first scouts' requests and the repeated offers, in the second before the timers have followed the weather, and the backlog after any stall.

## What it costs

- `captives` took 2.5 to 2.8 s in three seeds of 7 s, and 2.7 and 2.9 in two of 10 s before. `lying-sites`, a quarter killed, and two sites dark in a surge stayed under 0.8 s in an earlier trial with a stricter budget. Liars who own a site and serve nothing cost up to 0.3 s more.
- **A liar that shows a sum and keeps it** delays a captive's vote until its sixth attempt, or about 1 s, where it took 0.2 s. No liar of the drill does that.
- In a large site, a node that is no author finds a queue on its own link seconds later, since it can seldom afford a whole survey. That is calculated, and not measured.
- A liar abroad can still have a node think itself shunned during a stall, by sending it junk shards. Such a node has no budget.
- The budget replaced no rule outright. Scouts still double and routine probes still stay at home, since those say who is called first.

A valley with no sites is unchanged.

Two simulated tests in `sites.rs` guard this. In the weather of `jitter_at_some_sites_does_not_multiply_what_crosses_the_backhauls` the old program has a ratio of 3.6, against a limit of 2.5.
The valley of `correct_nodes_that_must_fetch_every_vertex_from_other_sites_can_afford_to` takes 16 s with no repayment, and 1.9 s with it.

## Jitter in a valley with no sites

In one seed of 200 nodes, the same weather took a node's sending from 307 to 501 kB/s, and the p99 to 1.4 s. That is no storm.
Pushed shards grew from 240 to 365 kB/s, probably because late shards count as lost and authors add parity. Repairs grew from 6 to 40, and surveys from 0.5 to 4. Votes and sums hardly grew. Parity and repair both shorten the wait under jitter, so they were left alone.

## What failed

| Tried | Result |
|---|---|
| Every request for shards paid by its bytes, from a budget that grew with the log | The best ratio, 1.9 at 300 nodes. But `captives` collapsed in four runs of six, to 20 to 25 s. A stall makes vertices large and stops the income, so the budget had a cliff. Prices now stop at six shards |
| We blamed the votes' budget for that | Wrong: with it switched off one seed of two still collapsed, and with only repair's off neither did. The acknowledgements were built on that wrong guess, and kept, since on paper a captive of a large site would have needed 3 s for each vote |
| Both first scouts free, at every request | Repairs of 15 in the worst 2 s, against 11 with pauses and 8 with one scout |
| No repayment | Liars who own a site, echo and serve nothing: 12 and 14 s, against 1.9 and 2.1 with it and 1.8 before any budget. With liars that only swallow what they relay it gains nothing, so we nearly dropped it |
| Wide surveys with no second copies | A site's first reply is later, so all five authors were throttled, and the p99 was 3.1 to 3.3 s against 2.2 |
| Longer pauses between an aggregator's sums | Sums of 3.0 with and without |
| Repeating votes by how long the quorum has lately taken | Sums of 2.4 against 3.0, and no gain in all |
| No probes at all in place of a survey that the site cannot afford | On 1,000 real nodes one run had two split elections in a row, and took 7.2 s. We blamed round trips that rest on three samples, since the median node's was 180 ms against 160, and a node now asks three peers. That is not proved: such stalls also come with no budget |
| A node that is alone in its site asked at home when it could not afford to go abroad | It divided by its number of peers there. The swarm's first seeds caught that |
