# A reading of the new wire

A model that wrote none of it read version 4 of the wire, the stamps and the throttle, and tried them on real nodes. The program was a debug build of `824d2ed0`. All runs shared four busy cores and ran once, so their times show only that nothing stalled.

No loss, wrong answer or false blame was found. One fault of time was: replayed datagrams can throttle a valley.

## Replays throttle a valley

`Stamps::count` takes any number up to 127 ahead of the last for new, and books up to ten lost stamps for it. Numbers have eight bits, so half of all old stamps pass. Four of them make a way seem to overflow.

Four nodes ran behind a relay that had no key, and that later sent some of their datagrams again, on two ways into each of two nodes.

| Old datagrams on each way, every 20 s | Nodes throttled |
|--:|---|
| 0 | None |
| 40 | None, since few datagrams bear a stamp |
| 200 | All four, from the first burst to the end, 55 s later |

The two nodes told the others of a queue, and were believed. Every node then ran one round at a time. At 20 readings a second and a round trip of 40 ms, the median wait was 142 to 172 ms, against 134 to 164 without replays. The cost at full load or on long paths was not measured.

A liar that has once forwarded datagrams holds all that this takes, so f liars can keep a valley throttled. A wider clock in the stamp would stop most of it, but not replays in a silence or after a restart, when a node must believe any clock. A whole cure needs a number that the receiver has chosen. Neither was built.

By reading only, a liar can also overstate how long it held a stamp, and so seem nearer than it is, which a reply to a probe cannot. One liar then supplies the quick reply that makes a delay of all links look like a shared queue. That needs a true delay of over 100 ms, and ends with it.

Liars that only forge their own stamps fail. Every rule needs more witnesses than f less the absent nodes, and a node that speaks is no longer absent.

## The cipher, the shards and the coding

- **No key and nonce flip two payloads.** The stream's key is derived from the tag, and the tag from the payload, so a restart, a rollback or a twin has no state to repeat. A resend gives the same bytes, and relays do not encrypt again. Two payloads share a stream only if their secret Poly1305 sums or their tags collide.
- **The two forms have separate keys.** A long payload opens in either, but only the link's ends can make either. Long junk is tried in both, which was not timed.
- **A shard without its path blames nobody.** It takes the way that bare shards already had. It is never served or passed on, a proved shard replaces it, and a vertex that fails drops all such shards before its author is judged. Its index and size must fit the signed header, which bounds the memory. One liar can keep the valley wary, as before.
- **A body has one encoding in each coding,** and remembers which. So the same entries can make two bodies with different hashes, which is an author's equivocation like any other. An `Excerpt` is also read in the old coding, which nobody sends. Its entries are proved, so that does no harm.

| Nodes | Liars | Links | p99, ms | Banned |
|--:|---|---|--:|---|
| 7 | None | 5% lost | 312 | Nobody |
| 7 | 2 `poison` | 5% lost | 213 | Nobody |
| 7 | 2 `forge` | 5% lost | 864 | Two nodes |
| 10 | `poison`, `forge`, `equivocate` | 15% lost | 537 | One node |
| 7 | 2 `drag` | 20% lost | 355 | Nobody |
| 7 | 2 `drag` | 20% lost in bursts of 8, and 120 ms of jitter | 897 | Nobody |
| 10 | None | 4 neighbours | 309 | Nobody |
| 10 | 3 `swallow` | 4 neighbours | 335 | Nobody |
| 10 | `swallow`, 2 `drag` | 4 neighbours | 297 | Nobody |

Each drill passed, with 100 to 500 readings a second for 20 to 40 s. No node's metrics showed the throttle, in samples a few seconds apart, and no correct node held over 47 MB. `poison` sends no false shard with a header, so only `forge` tried the new message.

## The upgrade from `8bd0aed1`

Three gauges of the old release wrote throughout, to four nodes. Afterwards every receipt verified, a node served its entry at its index, and all four logs passed `audit` with exactly that many readings.

| Way | Receipts |
|---|--:|
| Stop all, install, start, and later `set-protocol 3` | 1,664 |
| The same after SIGKILL | 1,664 |
| SIGKILL at 800 readings a second with a node paused, and a start of three before the fourth | 16,956 |
| Hand over to protocol 3, and restart one node with each program | 2,350 |
| Hand over while a node is down. The old program starts it, and then a node with an empty disk | 2,890 |
| One node at a time, by mistake | 3,627 |

One at a time, the first new node stays `asking`, and the log goes on with no margin. With two of each, the log stops. The third brings it back.
`status` fails at each of those steps. Every node that is not healthy names the peers of the other version and the section of the guide. The first new node does so only after three pieces of advice that do not apply, on whether its peers run, on UDP and on the roster.

## The changed tests

These were read, and not run.

| Test | As strict? | What would make it so |
|---|---|---|
| `skimming_costs_a_busy_valley_no_time_in_a_bad_night` | No. It compares with a fixed 677 ms, so any other gain hides a cost of skims, and it passes if nothing is skimmed | A switch for tests alone, and both runs again |
| `machines_that_are_put_back_to_before_an_edge...` | Nearly. Ten runs must cross the edge, where nine did, and none may fork. But only two must at 0.1 s, where three did | Demand three at 0.1 s, with more seeds if need be |
| `hellos_give_way_to_a_queue...` | No. It drops three claims of its forerunner: that answers from home widen nothing, that the first batch is narrow, and that a valley without sites has the full width | Assert those three |
| The throttle's unit test | For the size of vertices. It looks for the end only after 60 s, where 30 are due | Assert on at `THROTTLED_FOR`, and off just after |
| `any_entries_come_back_and_stay_within_the_bound` | No. Its entries now have one exponent and two kinds | Draw both at random in half of the turns |
| `no_other_bytes_give_the_same_entries` | Not for the old coding, which is still read. It no longer marks an unchanged byte as changed and inserts it | Keep the old loop for `Coding::Bytewise` |
| `nodes_slow_down_for_a_thin_backhaul_with_a_long_queue` | Stricter | |
| `a_run_with_backhauls_does_not_depend_on_its_threads` | Yes. It still demands drops, and equal runs | |
| The puppet and the model checker, which ignore stamps | Yes. A stamp never travels alone, and bears on no vote | |
| `drag`, the alerts' test, and the tests that name a protocol's number | Yes | |
| `a_liar_that_hands_out_old_seals...`, with `--trust-roster` | Yes. The option takes away another reason to withhold `clear`, so freshness alone must do it. The first `clear` and the bound of 5 s remain | To try the default too, wait for the first `clear` before node 3 dies |

### How they were made strict again

Each was then run against a planted bug. Those stand behind a switch in commit `3dc86dd3`.

| Test | What it demands now | It fails if |
|---|---|---|
| Skims | Both runs again, through a switch for tests alone | Nothing is skimmed (672 ms against 672), or a skim puts off what is pressing (829 against 672) |
| Machines that are put back | Three crossings at 0.1 s, for which that time has six more seeds | A closing shows no forgotten vote |
| Hellos | The three claims, in a test of their own | Answers from home widen a batch, the first batch is wide, or a valley without sites has narrow ones |
| The throttle | On at 30 s, and off 1 ms later | It lasts 20 s, or 45 |
| Entries that come back | 4,000 more lists, of any kinds and exponents | A column's new exponent is not sent |
| The old coding | The old loop | An unchanged byte passes for a change. The newer test catches that too |
| The store's first look, which that reading did not cover | Six pieces, counted themselves, where three steps had allowed seven | Steps double, as they did |

The last needed a change of the store: its steps now grow by half, as 1, 2, 3, 5 and so on. The longest step comes after nine shorter ones, and not six. That cost was not timed.
Of the four seeds that the test of the edge had, two still do not cross it at 0.1 s. The node that tells of it dies before it has handed over the log, which is no fault.
