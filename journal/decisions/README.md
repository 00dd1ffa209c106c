# Decisions

Each entry tells of the problem, the options with their numbers, and what we got wrong.

## The design

| Entry | Question |
|---|---|
| [research](research.md) | Had anyone done this, and where did similar systems break? |
| [choice-of-design](choice-of-design.md) | Which of three designs, and what was wrong with its first draft? |
| [lanes-and-samples](lanes-and-samples.md) | How many lanes, how many levels of gathering, and how do vertices spread? **Partly replaced by [overlay](overlay.md).** |
| [sealing-on-foresight](sealing-on-foresight.md) | Can a round do with two certificates, not three? |
| [overlay](overlay.md) | How does gossip get past liars without judging anyone, and which old rules could go? |
| [slots-or-lottery](slots-or-lottery.md) | Would a secret lottery in every round beat standing authors, and where does the wait go under liars? |
| [congestion-control](congestion-control.md) | How does a node learn what its link can carry, and share it? |
| [laggards](laggards.md) | Why did a node that fell behind on a narrow link never come back, and what brings it back now? |
| [runs-of-datagrams](runs-of-datagrams.md) | Why were long and jittery links slower than in 0.1.0, and which proofs of a rate count? |
| [fetch-at-full-rate](fetch-at-full-rate.md) | How much of its link does a fetch use, and why did the nodes of one busy machine take 14 s to catch up? |
| [spare-work](spare-work.md) | Which work does an overloaded node leave out, and which cures for a flood did not help? |
| [bytes-in-trouble](bytes-in-trouble.md) | Where did the bytes go on full links and in a flood, and which were needless? |
| [floods-and-false-verdicts](floods-and-false-verdicts.md) | How does a gauge tell a slow valley from a lying node, and what else made work in a flood and on thin links? |
| [removing-rules](removing-rules.md) | How were the modules put in layers, which rules could go, and why had `thin-links` become slow? |
| [resting](resting.md) | How does a dry day come to cost next to nothing, and how do gates still know that the valley is there? |
| [packs](packs.md) | How does ten minutes' backlog drain in seconds, and why is a pack no longer than a reading? |
| [marks](marks.md) | How are the time and the sensors' states sealed without a new head, and what does that cost? |
| [light-followers](light-followers.md) | How does a gate follow three gauges on 20 kbit/s, and still raise the same alerts? |
| [epochs](epochs.md) | How do gauges and nodes change while the log goes on, and how long does it pause? |
| [archives](archives.md) | How is history kept elsewhere, when may a node delete it, and how is a lost valley rebuilt without a fork? **Partly replaced by [archives-begin-anywhere](archives-begin-anywhere.md) and [one-restore](one-restore.md).** |
| [changing-the-protocol](changing-the-protocol.md) | How does a later release take over without a valley being stopped by hand? |
| [checkpoint-spacing](checkpoint-spacing.md) | How often should a node write every sensor's state, and what does a restart then cost? |
| [opening-old-journals](opening-old-journals.md) | How does a round that an old release left open get finished by a new one? |
| [log-time](log-time.md) | How do nodes agree on the time, among liars and with no time server? |
| [history](history.md) | How is one gauge's night proved whole, without reading the log or adding an index? |
| [unsealed-alerts](unsealed-alerts.md) | How does a siren that is cut off hear of a flood that nothing can save? |
| [bursts](bursts.md) | Should a node that is short of processor time run fewer rounds, and why was that taken back? |
| [squall](squall.md) | Why did a surge take ten seconds to settle, when the links turned slow with it? |

## Stating what used to be guessed

These replace many of the entries under [Bugs](../bugs/README.md).

| Entry | Question |
|---|---|
| [rows-known-by-their-times](rows-known-by-their-times.md) | How does a gauge know which rows are new, and how old those without times are? |
| [stated-meanings](stated-meanings.md) | Why is no value judged by its neighbours, and how are test rows and second series kept out? |
| [stated-stations](stated-stations.md) | How does a gauge keep out a second station, a repeated amount, and the rain of an old copy of its spool? |
| [doubted-rows](doubted-rows.md) | What does a gauge do with a row that may be another station's, and may be its own flood? |
| [periods-of-rain](periods-of-rain.md) | How is lost and doubled rain found, and what does a counter do at resets? |
| [rules-with-stated-periods](rules-with-stated-periods.md) | How does a rule know that readings are missing, and what does it make of a doubtful date? |
| [gauges-are-judged-by-stated-periods](gauges-are-judged-by-stated-periods.md) | How does the list of gauges know a period? |
| [the-page-runs-a-followers-watches](the-page-runs-a-followers-watches.md) | Where does the page get its answers, and why not from a state file? |
| [imports](imports.md) | How does an old record say that it is one, and what if nobody says so? |
| [confirmed-feeds](confirmed-feeds.md) | What may a bookmark pass? |
| [light-proofs-are-tied](light-proofs-are-tied.md) | How does a light follower know that a proof is of its own log? |
| [which-roster-sealed-it](which-roster-sealed-it.md) | What can `verify` say about the roster? |
| [one-restore](one-restore.md) | How does a valley go on after it has lost more journals than it can spare? |
| [who-may-vote-at-a-start](who-may-vote-at-a-start.md) | When may a starting node vote, after a reboot and behind dead links? |
| [stamps-without-a-clock](stamps-without-a-clock.md) | How does a node know the folder that last voted? |
| [expiry-by-the-peers-clocks](expiry-by-the-peers-clocks.md) | Whose clock decides that an order has expired? |
| [archives-begin-anywhere](archives-begin-anywhere.md) | What may a node do without, when archives have holes? |
| [bug-last-copies-passed-for-checked](../bugs/bug-last-copies-passed-for-checked.md) | How could the last copy of a stretch still go unchecked? |
| [revocation-lists](revocation-lists.md) | What should a node do when a list is stale, forged or missing? |
| [what-buckets-take-and-cost](what-buckets-take-and-cost.md) | Which buckets can hold an archive, and what does checking one cost? |
| [drawn-copies](drawn-copies.md) | How does a radio gauge beat 16 liars with 15 copies? |

## One invariant for each kind of fault

| Entry | Question |
|---|---|
| [a-log-contains-its-closings](a-log-contains-its-closings.md) | How does a node know that its log contains a closing? |
| [a-rosters-past](a-rosters-past.md) | Where does a roster keep its past? |
| [a-vote-outlasts-an-offer](a-vote-outlasts-an-offer.md) | What does a node keep when a restore is begun again? |
| [live-work-needs-no-archive](live-work-needs-no-archive.md) | Live work needs no archive |
| [silence-is-no-answer](silence-is-no-answer.md) | An archive's silence is no answer |
| [log-time-is-a-range](log-time-is-a-range.md) | How do rules allow for the old log time of the first rounds after an outage? |
| [old-rows-give-way](old-rows-give-way.md) | How do live rows go ahead of imports and backlogs? |
| [one-budget-for-a-disk](one-budget-for-a-disk.md) | How do spools share a disk, and what becomes of an absent gauge's messages? |
| [one-doubt-for-every-refusal](one-doubt-for-every-refusal.md) | What follows a row that a gauge refuses, and for how long? |
| [what-a-gauge-cannot-tell](what-a-gauge-cannot-tell.md) | Why do some of the gauge's known issues stay open? |
| [one-fingerprint-for-an-instrument](one-fingerprint-for-an-instrument.md) | How does a gauge know that it still reads the same instrument? |
| [one-memory-for-each-gauge](one-memory-for-each-gauge.md) | How does a rule judge each of 4,000 gauges as it would one? |
| [unsure-statements](unsure-statements.md) | What does a suspension still do if it may be late, the clocks are set back, or one key ends it? |
| [one-take-over-between-rules](one-take-over-between-rules.md) | What does an edited rule inherit, at followers, on the page and in `verify`? |
| [outlets-wait-for-themselves](outlets-wait-for-themselves.md) | What may a document wait for? |
| [what-a-panic-ends](what-a-panic-ends.md) | What does a panic end? |
| [who-the-quorum-needs](who-the-quorum-needs.md) | When does the quorum need the few nodes behind a full link? |

## The mesh

| Entry | Question |
|---|---|
| [shared-links-in-drills](shared-links-in-drills.md) | How does a drill show a link that many nodes share, and does the kernel agree? |
| [forwarding](forwarding.md) | How do nodes reach peers that they cannot hear, past relays that lie? |

## Waiting, and giving up

In the order of their writing: the later ones revise the earlier.

| Entry | Question |
|---|---|
| [timers](timers.md) | How do nodes choose their waits, and keep in step without clocks? **Replaced by [complaints](complaints.md) and [tickets-and-timeouts](tickets-and-timeouts.md).** |
| [thin-links](thin-links.md) | Why did a valley on cellular links collapse? **Partly replaced by [congestion-control](congestion-control.md).** |
| [collapse-on-full-machines](collapse-on-full-machines.md) | Why did a valley on full machines never recover? |
| [stalls](stalls.md) | Why did a bare quorum stand still for 30 s? **Partly replaced by [tickets-and-timeouts](tickets-and-timeouts.md).** |
| [resuming](resuming.md) | Where did the seconds go after a blackout, and does the way out of lost journals work? **Partly replaced by [one-restore](one-restore.md) and [who-may-vote-at-a-start](who-may-vote-at-a-start.md).** |
| [regrouping](regrouping.md) | Why did a restarted quorum wait for its fence, its laggards and its backlog, and how should a fetch choose its peers? |
| [splits](splits.md) | How did one lying author stall 1,000 nodes, and why did two cures fail? **Replaced by [complaints](complaints.md).** |
| [complaints](complaints.md) | What if a timer only complains, and casts no binding vote? |
| [playing-for-time](playing-for-time.md) | Why was a valley slow with correct authors, when its liars only dawdled? **Partly replaced by [tickets-and-timeouts](tickets-and-timeouts.md).** |
| [tickets-and-timeouts](tickets-and-timeouts.md) | How does an eviction become cheap, and who follows a dismissed author? It replaces most timers of the entries above. |
| [late-tickets](late-tickets.md) | Why did half a second's outage stall the log for two, and what did random scenarios find? |
| [hamlet](hamlet.md) | What did a valley of four on radio modems still wait for? |
| [slow-authors](slow-authors.md) | What kept the elected authors slow under liars, and why did a valley of four collapse with none? |
| [bad-authors](bad-authors.md) | How do censors lose their lanes sooner, and which timers for authors can go? |
| [dismissals-at-full-size](dismissals-at-full-size.md) | Where does the time go when authors fail among 1,000 real nodes? |
| [bare-quorum-at-full-size](bare-quorum-at-full-size.md) | What does a quorum wait for once a third of 1,000 nodes are dead or lying? |

## Clients and backlogs

| Entry | Question |
|---|---|
| [sending-policy](sending-policy.md) | When does a sensor send again, and to whom? **Replaced by [hedged-requests](hedged-requests.md).** |
| [slow-log-or-bad-node](slow-log-or-bad-node.md) | How does it tell a slow log from a node that sits on its reading? **Replaced by [hedged-requests](hedged-requests.md).** |
| [slowest-readings](slowest-readings.md) | Why did a few readings wait 10 s in a log that never stalled for 2? **Partly replaced by [hedged-requests](hedged-requests.md).** |
| [hedged-requests](hedged-requests.md) | How does a gauge lose little to a node that lies, with fewer rules? |
| [throughput](throughput.md) | How many readings a second can two cores log, and how does that compare with Simplex and CometBFT? |
| [large-vertices](large-vertices.md) | What if nodes' files differ on the allowances, and what do liars gain by the vertices that those permit? |
| [writing-once](writing-once.md) | How can the journal do without its second copy, and still notice rot? |
| [the-door](the-door.md) | How does a valley that is offered too much go on logging all that it can? |
| [overload](overload.md) | What still lowers the log's rate under overload: a cold start, full links, shares, or the size of vertices? |
| [heavy-valleys](heavy-valleys.md) | What held small valleys below their processors, and what holds them now? |
| [one-proof-for-many-readings](one-proof-for-many-readings.md) | How can firmware settle many readings at once, and never a wrong one? |
| [firmware-follows-rosters](firmware-follows-rosters.md) | How does a microcontroller follow changes of the roster? |
| [radio-gauges](radio-gauges.md) | How does a microcontroller get a receipt over a link that loses a fifth of its packets? **Partly replaced by [one-proof-for-many-readings](one-proof-for-many-readings.md).** |
| [receipt-storm](receipt-storm.md) | Why did a backlog bury the nodes in requests for receipts? |
| [old-receipts](old-receipts.md) | How do thousands of gauges get receipts from the disk at once? |
| [backlogs](backlogs.md) | Why did some backlogs drain slowly while seals kept coming? |
| [declared-input](declared-input.md) | How does a gauge read what real loggers write, and sign nothing that it has guessed? **Partly replaced by [stated-meanings](stated-meanings.md).** |
| [mqtt-sessions](mqtt-sessions.md) | What does a gauge do about bridges, lost sessions, old brokers and topics that cannot be left? **Partly replaced by [rows-known-by-their-times](rows-known-by-their-times.md).** |
| [many-gauges](many-gauges.md) | How does one process serve a thousand gauges? |
| [fleets](fleets.md) | How does one station list set up a valley, and one subscription serve all its devices? |
| [gauge-spool](gauge-spool.md) | How does a gauge never repeat or skip a number, through power cuts? **Replaced by [one-store-one-commit](one-store-one-commit.md).** |
| [losing-a-row](losing-a-row.md) | What still made a gauge lose, change or double a row, and when is a loss signed as a gap? **Partly replaced by [one-store-one-commit](one-store-one-commit.md) and [rows-known-by-their-times](rows-known-by-their-times.md).** |
| [one-store-one-commit](one-store-one-commit.md) | Why is the spool two mirrored files of pages, and how does it know a row that comes again? **Partly replaced by [rows-known-by-their-times](rows-known-by-their-times.md).** |
| [followers-and-rules](followers-and-rules.md) | How does a gate know that its view is stale, and agree with other gates? **Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).** |
| [freshness](freshness.md) | How does one node's answer prove that a view is new, and what does that cost a resting valley? |
| [fresh-on-a-lost-log](fresh-on-a-lost-log.md) | Why did a gate say clear in a flood after a restore, and what ties a proof to the log that a follower holds? |
| [witnesses](witnesses.md) | How many answers show that a view is fresh, when liars can always answer first? **Replaced by [freshness](freshness.md).** |
| [flapping-and-forged-alerts](flapping-and-forged-alerts.md) | How can no gauge delay another's alert, and what does it take to verify one? |
| [rules-on-log-time](rules-on-log-time.md) | What do rules make of late, doubled and misdated readings once the log has time, and what must a follower store? **Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).** |
| [breaking-the-gate](breaking-the-gate.md) | How could a gate still be told wrong, and what tells one flood from the next while the all-clear waits? **Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).** |
| [wary-rules](wary-rules.md) | Which floods did only 0.1.0 alert in, what did a third attack on the gate find, and how does an export reach a far broker? **Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).** |
| [gate-state](gate-state.md) | How is a gate never told that all is well in a flood, and how does a follower keep up on a thin link? **Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).** |
| [whole-answers](whole-answers.md) | How is no answer cut short in silence, and no secret printed in an error? |

## The node and its costs

| Entry | Question |
|---|---|
| [node-runtime](node-runtime.md) | Which threads does a node have, and how does it bear slow clients? |
| [storage](storage.md) | How are votes and entries laid out on disk, and a torn write told from rot? **Partly replaced by [writing-once](writing-once.md).** |
| [slow-disks](slow-disks.md) | Why did a node with a slow disk fall ever further behind, and what must wait for a sync? |
| [syncs-before-votes](syncs-before-votes.md) | Why did a vote wait for five or six syncs, where one would do? |
| [signature-costs](signature-costs.md) | What do signatures cost, and how was that cut? |
| [own-signature-code](own-signature-code.md) | Is our own signature code worth keeping, and can it cost less? |
| [neon](neon.md) | What would signatures cost on a cheap ARM gateway, with vector code and without? |
| [cpu](cpu.md) | Where does the rest of the processor's time go? |
| [around-the-protocol](around-the-protocol.md) | What do the kernel, the allocator and the store cost, and why did a drill's gauges jam while the valley was well? |
| [bytes](bytes.md) | What does a node send in flood, and how was a sixth taken off it? |
| [memory](memory.md) | What keeps a node under 128 MB? **Partly replaced by [sharing-the-api](sharing-the-api.md).** |
| [sharing-the-api](sharing-the-api.md) | Why can clients that dawdle or hoard no longer keep gauges out? |
| [tls](tls.md) | How do clients get through TLS, tokens, proxies, dead name servers and NATs, and at what cost? |
| [nodes-behind-nats](nodes-behind-nats.md) | How is a node found again after its address changes? |
| [leaner-wire](leaner-wire.md) | What came off the bytes, the cipher and the hashes, why does parity keep the rest, and how does a valley cross to the new wire? |
| [encrypted-datagrams](encrypted-datagrams.md) | Can datagrams be encrypted for under 3% of a node's processor time? |
| [floods](floods.md) | How much traffic can a liar draw from the whole valley? |
| [operators-page](operators-page.md) | How does one page show 4,000 gauges, and never look calm when it is out of date? |
| [the-river-on-the-page](the-river-on-the-page.md) | Who runs the rules for the page, and what does a node pay for it? **Partly replaced by [the-page-runs-a-followers-watches](the-page-runs-a-followers-watches.md).** |
| [margin-and-rosters](margin-and-rosters.md) | How many nodes can really be spared, and how does a wrong roster show itself? |

## Testing

| Entry | Question |
|---|---|
| [real-drills](real-drills.md) | How are real faults put on 1,000 processes across machines? |
| [simulator](simulator.md) | How does a run on many threads replay exactly? |
| [honest-bench](honest-bench.md) | Where was the bench too kind, and why did the simulator pass a drill that real nodes failed? |
| [liars](liars.md) | How are liars written so that they try to win? |
| [model-checker](model-checker.md) | How can every execution of four real nodes be tried in half a minute, and what did the checker miss at first? |
| [one-audit](one-audit.md) | How did two black-box checkers become one, with no check lost? |
| [three-harnesses](three-harnesses.md) | What did the trials that CI never ran still check, and where is that now? |
| [loops-of-imports](loops-of-imports.md) | How were 25 loops of imports broken, and what has left the commands? |
| [blocked-messages](blocked-messages.md) | Why could answers be seconds late beside a hung disk, though no request touched it? |
| [packaging-and-ci](packaging-and-ci.md) | How is the Debian package built and tested, and how do the checks run side by side? |
| [calm-round-at-full-size](calm-round-at-full-size.md) | Why was a calm valley slower on 1,000 nodes, and where does a flood's processor time go? |
| [leaner-nodes](leaner-nodes.md) | How can a node at the usual load be quicker, cheaper and smaller? |
| [pairing-in-lanes](pairing-in-lanes.md) | Should certificates be checked by our own vector code? |
| [slowing-down](slowing-down.md) | How should a valley that is short of processor time slow down? |
| [expected-misses](expected-misses.md) | How do the open misses of the 3 s promise run in CI as expected failures? |
| [short-manual](short-manual.md) | How did the manual lose two fifths of its words, and where did their facts go? |
| [plcs-and-webhooks](plcs-and-webhooks.md) | How do a PLC, a pager and a database get what a follower knows? |
| [what-a-restore-rests-on](what-a-restore-rests-on.md) | How do a restore and a client with an old roster do without one witness's word? |
| [clocks-that-gain](clocks-that-gain.md) | How does a gate stay shut under a clock that gains, and how far should a follower look for old values and unsaved readings? |
| [series](series.md) | How does an analyst get a month of 50 gauges as one table? |
| [which-values-count](which-values-count.md) | Which values count in a crest, a series or a chart? |
| [shared-queues](shared-queues.md) | What should nodes do when a link that they share is full? |
| [catching-up-at-home](catching-up-at-home.md) | How does a site that comes back fetch its history only once? |
| [resuming-after-a-stall](resuming-after-a-stall.md) | How does a large valley get out of a full backhaul? |
| [weak-points](weak-points.md) | How can the margin count links? |
| [a-budget-for-each-site](a-budget-for-each-site.md) | What keeps slow links between sites from starting a storm, and still frees a node whose site liars own? |
| [gossip-between-sites](gossip-between-sites.md) | How does gossip cross a shared link only a few times, and what do liars who own a site cost? |
| [passing-over-a-site](passing-over-a-site.md) | When may peers stop pushing to a whole site? |
| [two-tests-restored](two-tests-restored.md) | Why did two fault tests turn red with the new wire, and could the system be mended? |
| [flooded-backhauls](flooded-backhauls.md) | Why did a flooded backhaul stop a valley with sites? |
| [officers-statements](officers-statements.md) | How do rules, maintenance and corrections get into the log, so that no stolen key can open a gate? |
| [a-change-of-rules-in-the-duty-room](a-change-of-rules-in-the-duty-room.md) | What do gates, receivers of documents and `verify` see when officers change one threshold? |
| [cheaper-readings](cheaper-readings.md) | What does a reading cost a node in a flood, and how much of that can go? |
| [overflowing-rounds](overflowing-rounds.md) | Why does a flood fall off a cliff when processors fill? |
| [slow-is-not-dead](slow-is-not-dead.md) | Why did weather get correct authors dismissed? |
| [fuller-rounds](fuller-rounds.md) | Why do larger vertices get authors dismissed, and would fewer offers help a starved author? |
| [skimming](skimming.md) | Does a node need a step for every datagram? |
| [fewer-ways](fewer-ways.md) | Can a round take fewer datagrams, and what is the work when cores are full? |
| [bare-quorum-among-liars](bare-quorum-among-liars.md) | What do rounds wait for under lying authors, and how are the echoes of a bare quorum kept alike? |
| [vacant-lanes](vacant-lanes.md) | Could a round go on with whichever lanes are well? |
| [lying-homes](lying-homes.md) | Why did gauges stay with lying nodes in a slow log, and where do a siege's seconds go? |
| [streams](streams.md) | Should readings travel outside the slots? |
| [the-shift-on-the-page](the-shift-on-the-page.md) | How does the page show past alerts and who answered them, and keep a node under 128 MB? |
| [slowest-requests](slowest-requests.md) | Why did some reads take many seconds, and what is left of that? |
| [waiting-at-the-closing](waiting-at-the-closing.md) | What may a follower read while it lacks a change of the roster, and why did one take 5 s to come? |
| [tracing-real-nodes](tracing-real-nodes.md) | How does a real drill show where its time went, and does a simulator with stalls match it? |
| [smaller-valleys](smaller-valleys.md) | Why did five nodes on modems, and 59 on links that turn long, miss the 3 s? |
