# A reading of the cures for trouble

A model that wrote none of it read the cheaper signatures, hashes, shards and journal, and the tests that the cures for trouble changed. It read the changes since `e6f5a72b`, up to `d961253d`.

No wrong result was found. Three tests are weaker than those that they replace, and nine planted bugs were rewritten without the reader running them.

## The savings change no result

The reader checked the bounds of the scalars and of Booth's digits, the buckets' order, the unsafe calls and the edge sizes by eye. It then compared the code of `a95a2e52` with the libraries. These trials were thrown away afterwards, and are not among the tests.

| Trial | Size on AVX-512 |
|---|--:|
| A batch of each size up to 140, and of 255 to 257, with one bad signature at each place | 10,638 batches |
| Two forgeries that cancel plainly, or under the sound batch's own weights, among up to 20,000 signatures with one key or many | 808 batches |
| Small-order and non-canonical keys and points, with scalars at the ends of their range, against `ed25519-zebra` | 11,520 cases |
| Sums with extreme weights, each exact and then off by one | 12,000 sums |
| Leaves, chains, the tree of states and the log's root, against single hashes | 324,350 entries |
| Shards and their trees, against the earlier way of coding them and the libraries | 20,000 shapes |

The signatures ran in full on AVX2 and on the library too, and in smaller numbers on emulated NEON. Smaller runs of the hashes and the shards passed on emulated processors with only AVX2 and with no AVX at all, and the hashes on emulated ARM. The shards were not run on ARM, where the library hashes them. No real ARM machine was used.

Four real nodes were killed together under load four times, and started again on the same folders. The program of `48088cfe` wrote first, then the new one three times, and then the old one opened the folders once more. After each start, the audits of both programs found all four copies sound, and found in them the last receipt of each of six gauges. The log ended with 69,037 entries. These were kills, and no power was cut.

The journal now keeps a vertex's body as the bytes that it came as. That is the same record as before because a body has only one encoding, which the tests of the coding check. A release build does not assert it.

## The changed tests

The authors' lists name every test whose assertions or inputs were changed or deleted, with these three corrections:

- The first survey of the case of 100 nodes waits 320 ms, although the list says that the waits are the same.
- The planted bug `rests-stop-a-fetch` was rewritten too. It still lengthens the usual rest ninefold, and leaves alone the rest of a fetch that is kept to certain peers.
- The worst liars are listed as harsher, but `d961253d` has put them back as they were.

| Test | Verdict |
|---|---|
| `links_that_are_split_between_two_owners_carry_just_the_same` | **It is weaker.** It demanded the same arrival of every datagram in 20 seeds. Its successor compares two means in five loads and one seed, within 5% of the arrivals and 3 ms plus 10% of the wait. The design is no longer exact, but nothing compares the longest waits, on which a drill's 99th percentile rests. |
| `a_queue_counts_once_more_than_f_nodes_lie_beyond_it` | **It is weaker for 100 nodes.** One survey at 520 ms had to find the queue. Now the delay grows from 320 to 520 ms over two surveys, and the first must find nothing. The cases of 10 and 16 nodes are as they were. |
| `the_queue_lies_before_the_nodes_that_are_held_up_in_any_order_of_the_roster` | **It is weaker above 48 nodes.** The assertion is the same, but the delay now swings by 100 ms where it was steady. |
| `a_frontier_follows_the_tree` | It is stricter, since it checks every pair of sizes up to 130. |
| The tests of a total's reduction | They compare modulo the order and assert the bound of 2^254, which is all that a sum needs. A new test gives every backend weights above the order. |
| The other tests of signatures, SHA-256, parity, the store's view, voters and a drill's nodes | Only their calls changed, or they gained assertions. |

The two tests of queues follow a change in the program. Above 48 nodes, a delay that stays within a sixteenth and loses few probes is taken for a longer path before it can count as a queue. One survey used to count it at first. A simulated valley of 130 nodes still tests that full backhauls throttle every node.

Seven planted bugs in `ballot.rs` and `false-crowd-excuses-for-ever` were rewritten as well. By reading, each still plants the fault that it names. The seven were not run again by their author, and the reader ran none of the nine, so it has not seen their tests catch them.

One more test changed during the reading, in `31a37420`, and was on no list. The expected failure `known_issue_a_false_clock_delays_no_reading_on_full_links` now runs with 20% loss, which was chosen after a seed was seen to miss. Its ceiling is the same. It therefore no longer shows a miss in the scenario as it is shipped, which [the note on expected misses](../decisions/expected-misses.md#two-that-new-timers-dealt-anew) says itself.
