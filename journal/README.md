# The design journal

Each entry tells of one decision: the problem, the options with their numbers, and what we got wrong. An entry is true of the commits
that it names. Where it differs from [the specification](../docs/protocol.md), the specification is right.
[The glossary](../docs/glossary.md) explains the words.

For the main story, read [the choice of design](choice-of-design.md), [the cascade](splits.md) that 1,000 real nodes fell into,
and [its cure](complaints.md).

## The design

| Entry | Question |
|---|---|
| [research](research.md) | Had anyone done this, and where did similar systems break? |
| [choice-of-design](choice-of-design.md) | Which of three designs, and what was wrong with its first draft? |
| [baseline](baseline.md) | What did the first whole version measure? |
| [lanes-and-samples](lanes-and-samples.md) | How many lanes, how many levels of gathering, and how do vertices spread? |
| [sealing-on-foresight](sealing-on-foresight.md) | Can a round do with two certificates, not three? |
| [overlay](overlay.md) | How does gossip get past liars without judging anyone, and which old rules could go? |
| [slots-or-lottery](slots-or-lottery.md) | Would a secret lottery in every round beat standing authors, and where does the wait go under liars? |
| [congestion-control](congestion-control.md) | How does a node learn what its link can carry, and share it? |
| [removing-rules](removing-rules.md) | How were the modules put in layers, which rules could go, and why had `thin-links` become slow? |
| [resting](resting.md) | How does a dry day come to cost next to nothing, and how do gates still know that the valley is there? |
| [bursts](bursts.md) | Should a node that is short of processor time run fewer rounds, and why was that taken back? |
| [squall](squall.md) | Why did a surge take ten seconds to settle, when the links turned slow with it? |

## Waiting, and giving up

In the order of their writing: the later ones revise the earlier.

| Entry | Question |
|---|---|
| [timers](timers.md) | How do nodes choose their waits, and keep in step without clocks? |
| [thin-links](thin-links.md) | Why did a valley on cellular links collapse? |
| [overload](overload.md) | Why did a valley on full machines never recover? |
| [stalls](stalls.md) | Why did a bare quorum stand still for 30 s? |
| [resuming](resuming.md) | Where did the seconds go after a blackout, and does the way out of lost journals work? |
| [regrouping](regrouping.md) | Why did a restarted quorum wait for its fence, its laggards and its backlog, and how should a fetch choose its peers? |
| [splits](splits.md) | How did one lying author stall 1,000 nodes, and why did two cures fail? |
| [complaints](complaints.md) | What if a timer only complains, and casts no binding vote? |
| [playing-for-time](playing-for-time.md) | Why was a valley slow with correct authors, when its liars only dawdled? |
| [tickets-and-timeouts](tickets-and-timeouts.md) | How does an eviction become cheap, and who follows a dismissed author? It replaces most timers of the entries above. |
| [late-tickets](late-tickets.md) | Why did half a second's outage stall the log for two, and what did random scenarios find? |
| [hamlet](hamlet.md) | What did a valley of four on radio modems still wait for? |
| [slow-authors](slow-authors.md) | What kept the elected authors slow under liars, and why did a valley of four collapse with none? |

## Clients and backlogs

| Entry | Question |
|---|---|
| [sending-policy](sending-policy.md) | When does a sensor send again, and to whom? |
| [slow-log-or-bad-node](slow-log-or-bad-node.md) | How does it tell a slow log from a node that sits on its reading? |
| [slowest-readings](slowest-readings.md) | Why did a few readings wait 10 s in a log that never stalled for 2? |
| [hedged-requests](hedged-requests.md) | How does a gauge lose little to a node that lies, with fewer rules? |
| [radio-gauges](radio-gauges.md) | How does a microcontroller get a receipt over a link that loses a fifth of its packets? |
| [receipt-storm](receipt-storm.md) | Why did a backlog bury the nodes in requests for receipts? |
| [old-receipts](old-receipts.md) | How do thousands of gauges get receipts from the disk at once? |
| [backlogs](backlogs.md) | Why did some backlogs drain slowly while seals kept coming? |
| [gauge-spool](gauge-spool.md) | How does a gauge never repeat or skip a number, through power cuts? |
| [followers-and-rules](followers-and-rules.md) | How does a gate know that its view is stale, and agree with other gates? |
| [witnesses](witnesses.md) | How many answers show that a view is fresh, when liars can always answer first? |
| [flapping-and-forged-alerts](flapping-and-forged-alerts.md) | How can no gauge delay another's alert, and what does it take to verify one? |
| [gate-state](gate-state.md) | How is a gate never told that all is well in a flood, and how does a follower keep up on a thin link? |
| [whole-answers](whole-answers.md) | How is no answer cut short in silence, and no secret printed in an error? |

## The node and its costs

| Entry | Question |
|---|---|
| [node-runtime](node-runtime.md) | Which threads does a node have, and how does it bear slow clients? |
| [storage](storage.md) | How are votes and entries laid out on disk, and a torn write told from rot? |
| [slow-disks](slow-disks.md) | Why did a node with a slow disk fall ever further behind, and what must wait for a sync? |
| [syncs-before-votes](syncs-before-votes.md) | Why did a vote wait for five or six syncs, where one would do? |
| [signature-costs](signature-costs.md) | What do signatures cost, and how was that cut? |
| [own-signature-code](own-signature-code.md) | Is our own signature code worth keeping, and can it cost less? |
| [cpu](cpu.md) | Where does the rest of the processor's time go? |
| [around-the-protocol](around-the-protocol.md) | What do the kernel, the allocator and the store cost, and why did a drill's gauges jam while the valley was well? |
| [bytes](bytes.md) | What does a node send in flood, and how was a sixth taken off it? |
| [memory](memory.md) | What keeps a node under 128 MB? |
| [sharing-the-api](sharing-the-api.md) | Why can clients that dawdle or hoard no longer keep gauges out? |
| [floods](floods.md) | How much traffic can a liar draw from the whole valley? |
| [operators-page](operators-page.md) | How does one page show 4,000 gauges, and never look calm when it is out of date? |
| [margin-and-rosters](margin-and-rosters.md) | How many nodes can really be spared, and how does a wrong roster show itself? |

## Testing

| Entry | Question |
|---|---|
| [real-drills](real-drills.md) | How are real faults put on 1,000 processes across machines? |
| [simulator](simulator.md) | How does a run on many threads replay exactly? |
| [honest-bench](honest-bench.md) | Where was the bench too kind, and why did the simulator pass a drill that real nodes failed? |
| [full-machines](full-machines.md) | What does the overlay cost on real nodes, and what happens when the processors are full? |
| [liars](liars.md) | How are liars written so that they try to win? |
| [model-checker](model-checker.md) | How can every execution of four real nodes be tried in half a minute, and what did the checker miss at first? |
| [swarm-bugs](swarm-bugs.md) | What did random simulated runs find? |
| [attack-review](attack-review.md) | What did reviewers find by reading as attackers? Which tests were changed, and are they as strict? |
| [gossip-review](gossip-review.md) | What can liars do to the overlay and the congestion controller? |
| [worst-liars](worst-liars.md) | Which strategy does most harm now that authors are elected, and which ones failed? |
| [gate-review](gate-review.md) | What did a second attack on followers, alerts and commands find, and are the changed tests as strict? |
| [independent-check](independent-check.md) | What did the black-box checker find, run by run? |
| [comparing-with-cometbft](comparing-with-cometbft.md) | How was CometBFT given its best chance? |
| [comparing-with-simplex](comparing-with-simplex.md) | How was Commonware's Simplex tuned, and where does it beat us? |
