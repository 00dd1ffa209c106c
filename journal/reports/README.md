# Reports

These are reviews, checks and figures. Each is true of the commits that it names.

| Entry | Question |
|---|---|
| [baseline](baseline.md) | What did the first whole version measure? |
| [rosters-in-the-large](rosters-in-the-large.md) | Do changes hold when a valley grows, spans machines or meets its retired keys? |
| [edge-review](edge-review.md) | Can marks or a change of the roster be made to fork the log, lose a reading or mislead a client? |
| [ten-jobs](ten-jobs.md) | Can a flood authority's jobs be done from the manual alone? Two models tried |
| [a-nights-duty](a-nights-duty.md) | Can an officer do a night's duty under faults, and what breaks the lists, the subscription and the gauge's newest rules? |
| [a-second-nights-duty](a-second-nights-duty.md) | With only the manual, can seven nodes and 200 gauges be set up in under 20 commands, and does a night under faults give right answers? |
| [ending-the-guesses](ending-the-guesses.md) | What became of 73 known losses and wrong answers, and why did the source not shrink? |
| [known-misses-at-1-0](known-misses-at-1-0.md) | Which small valleys still miss the 3 s, how often, and by how much? |
| [full-machines](full-machines.md) | What does the overlay cost on real nodes, and what happens when the processors are full? |
| [swarm-bugs](swarm-bugs.md) | What did random simulated runs find? |
| [last-hunts-of-1-0](last-hunts-of-1-0.md) | What did the last planted bugs, fuzzers and swarm find, and are the loosened tests strict again? |
| [attack-review](attack-review.md) | What did models find by reading as attackers? Which tests were changed, and are they as strict? |
| [gossip-review](gossip-review.md) | What can liars do to the overlay and the congestion controller? |
| [worst-liars](worst-liars.md) | Which strategy does most harm now that authors are elected, and which ones failed? |
| [gate-review](gate-review.md) | What did a second attack on followers, alerts and commands find, and are the changed tests as strict? |
| [independent-check](independent-check.md) | What did the black-box checker find, run by run? |
| [outside-check](outside-check.md) | What did the second black-box checker find, run by run? |
| [first-check-of-1-0](first-check-of-1-0.md) | Which promises held in the first independent check of 1.0, and which broke? |
| [last-checks-of-1-0](last-checks-of-1-0.md) | What did the search for faults before 1.0 find, and which promises held on the final program? |
| [figures-of-1-0](figures-of-1-0.md) | How does 1.0 stand on 1,000 real nodes, and why can a bare quorum still stall? |
| [earlier-figures](earlier-figures.md) | What did 0.1.0 and its predecessors measure? |
| [marks-at-full-size](marks-at-full-size.md) | What do marks, log time, nonces and epochs cost together, on 100 and on 1,000 real nodes? |
| [comparing-with-cometbft](comparing-with-cometbft.md) | How was CometBFT given its best chance? |
| [comparing-with-simplex](comparing-with-simplex.md) | How was Commonware's Simplex tuned, and where does it beat us? |
| [an-independent-record](an-independent-record.md) | An independent record of up to 130 nodes |
| [cost-of-all-the-fixes](cost-of-all-the-fixes.md) | What all the fixes since `197bc41e` cost |
| [cost-of-the-first-fixes](cost-of-the-first-fixes.md) | What the second sync and its neighbours cost |
| [cost-of-the-second-fixes](cost-of-the-second-fixes.md) | What the second batch of fixes costs |
| [cost-of-the-third-fixes](cost-of-the-third-fixes.md) | What the third batch of fixes costs |
| [loosened-tests-of-the-protocol](loosened-tests-of-the-protocol.md) | Tests of the protocol that had been loosened |
| [three-cures-on-trial](three-cures-on-trial.md) | Three cures for late readings were held back for a fault that was not theirs |
| [three-unexplained-events](three-unexplained-events.md) | Three unexplained events, tried again |
| [second-reading-of-the-changed-tests](second-reading-of-the-changed-tests.md) | Do the scripts of the earlier bugs pass, and are the changed tests as strict as they were? |
| [sites-on-1000-nodes](sites-on-1000-nodes.md) | Do the sites keep their figures among 1,000 real nodes? |
| [figures-of-2-0](figures-of-2-0.md) | How does 2.0 stand on one idle machine, beside `8bd0aed1` and Simplex? |
| [many-machines-for-2-0](many-machines-for-2-0.md) | What do 1,000 and 4,000 real nodes take in floods, under attack and in sites? |
| [reading-of-the-new-wire](reading-of-the-new-wire.md) | Do the new wire, the stamps and the upgrade from `8bd0aed1` hold, and are the changed tests as strict? |
| [outside-check-of-sites-and-officers](outside-check-of-sites-and-officers.md) | Which promises held on real nodes with sites, officers, outlets, the one restore and an upgrade from `8bd0aed1`? |
| [second-readings-for-2-0](second-readings-for-2-0.md) | Do rows in doubt and changes of the log's rules hold on real nodes, and are the last changed tests as strict? |
| [planted-bugs-of-2-0](planted-bugs-of-2-0.md) | Do the tests of 2.0 still catch the planted bugs, and why were five missed? |
| [where-the-time-goes](where-the-time-goes.md) | Where does the time go among 1,000 real nodes, in calm and in trouble, before and after the cures? |
| [reading-of-the-cures-for-trouble](reading-of-the-cures-for-trouble.md) | Do the cheaper signatures, hashes and shards change any result, and are the tests that the cures changed as strict? |
| [weakened-tests-restored](weakened-tests-restored.md) | Which weakened tests are as strict as they were, and what do the audit's new plans catch? |
| [reading-of-the-third-fixes](reading-of-the-third-fixes.md) | Are the tests that changed after `7c0900c6` as strict, or is the new behaviour right? |
| [reading-of-the-changed-series](reading-of-the-changed-series.md) | Do the last fixes of series, pipes and Modbus hold for honest users, and are their changed tests as strict? |
