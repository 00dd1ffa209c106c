# Tidying the protocol, and which rules could go

## The problem

`crates/protocol` had folders, but they imported each other in circles, its 140 constants lay all over it, and a reader had to learn
many words of ours. The aim was under 100 constants and at most 8,276 lines, reached by removing rules. **That aim was missed.**

| Without the model checker | Lines | Constants |
|---|--:|--:|
| Before, at `64f49b0` | 8,848 | 140 |
| With layers, `tuning.rs` and the field's words, at `0e8c753` | 9,057 | 145 |
| What the removals below took off that | 72 | 1 |

The move to `tuning.rs` named five durations that had been bare numbers, and gave each constant a reason. Many factors, such as
the 5/3 of the vertex timeout, are still written in the formulas that use them.

## The structure

Each module now imports only those before it in one list, and a test holds them to it. Three moves broke most of the cycles. The wire format
took the types that it carries, `timers` and `election` went below their users, and the ledger gave its waiting seals to `sync`, so that
`safety` holds no time at all. Reports of `valley`, `survivors`, `starve`, `thin-links` and `hamlet`, at up to 40 nodes and in two seeds each, were
the same to the byte before and after.

"Journal" stays, though the field says write-ahead log. It names a folder on operators' disks and a field of the API. So do the
keys of the status's `patience`.

## Each rule, run without

All figures are simulated, with one switch at a time. `valley` has 40 nodes unless another number is given, `survivors` and `starve` 49, and all three run for 25 s.
`thin-links` has 40 nodes for 40 s, and `hamlet` is whole, over 24 seeds. A figure is the mean p50 / the median p99 in ms, over three seeds or more.
The p99 of `hamlet` moves by 150 ms with any change at all.

| Rule | With it | Without it | Kept |
|---|---|---|---|
| A small valley's author sends to everyone itself | `hamlet` 981 / 2,761; `valley` at 7 nodes 105 / 253, at 16 139 / 344, at 40 166 / 385 | 867 / 2,619; **112 / 266, 148 / 354**, 167 / 383 | no |
| A survey waits until a queue is likely | `hamlet` 981 / 2,761; `thin-links` 698 / 1,395 | 985 / 2,636; 703 / 1,397; the others never survey | no |
| Vertices wait for a batch only with four lanes | `valley` at 7 nodes 105 / 253; `survivors` at 7 145 / 430 | 105 / 254; 150 / 422 | no |
| A signer gets no repair for 2 s | `starve` 203 / 575, and 31 kB/s of repair | 201 / 733, and 64 kB/s | yes |
| The yield weighs a vertex by its shards | `hamlet` 850 / 2,430; `thin-links` 702 / 1,367 | 921 / 2,752; 715 / 1,414 | yes |
| Rounds are kept for 1.5 s, and not just eight | `hamlet`'s catch-up takes 7.1 s | 8.5 s | yes |
| A certified vertex is asked of its signers | `starve` 203 / 575 | 204 / 558 | yes |
| A clear probe raises the proved rate | `valley` at 200 nodes 268 / 532 | 270 / 522 | yes |

The last two showed no cost here. But among 1,000 nodes only a third of the answers would come from random peers, against half from signers. And
[a restarted valley](regrouping.md) needs its rate to rise quickly.

Some rules made no difference to `hamlet`, and guard against what only a large or overloaded valley meets. We kept them, untested at that size: the packing of
requests for repair, their backoff, the cap on slots under repair, the memory of verified entries, the queue for offers, and the votes for the four newest seals.

Four patches were folded away without a switch. A repair is cut to what is left of the peer's share, which replaces a refusal, a clamp and one of two
enums for the same thing. One bitmap of pushed shards does the work of two. Every verified entry is remembered alike. And each slot is asked of its own signers,
where all had been asked of the first slot's. With all the removals:

| | `valley` | `survivors` | `thin-links` | `hamlet` | `starve`, ten seeds |
|---|--:|--:|--:|--:|--:|
| Before | 166 / 385 | 260 / 529 | 698 / 1,395 | 981 / 2,761 | 199 / 536 |
| After | 167 / 410 | 262 / 525 | 702 / 1,367 | 850 / 2,430 | 199 / 656 |

The p99 of `starve` ranged from 461 to 829 ms before and from 418 to 850 after, and the difference lies in dismissals, so it may be chance.
Of 2,400 seeds of the swarm, 37 stalled for over 5 s before, and 55 after. Once a candidate no longer echoed itself early, 32 did.

**Why so little went.** [An earlier pass](overlay.md#old-rules-each-run-without) had already tried the large rules of gossip. Most of the remaining constants
are bounds on memory or on what a liar can draw, which a benchmark never reaches, or they act only above 128 nodes.

## Why `thin-links` had become slow

Its p99 had gone from 1.5 to 2.6 s on 100 real nodes. The simulator showed that too: 1,456 ms at `21dd1e9` and 3,214 at `64f49b0`, all of it in the ten seconds after a
fifth of the nodes return. Counting what one of them received gave the cause.

1. In its first second it asked for the vertices of the last few rounds, and got 900 kB of shards on a link of 1,250 kB/s.
2. Its fetch measured the quickest reply just then, at 278 ms, and would see a queue only at twice that. No buffer is so long, so the window grew to 64 pieces.
3. Its downlink then dropped a good part of everything, the shards that it should have relayed included.

A node that is far behind now repairs no closed round. In a shortened run that alone took the p99 of two seeds from 2,307 and 3,944 ms to 1,851 and 2,153.
[The window](regrouping.md) was mended too. With both, at `613257e`, four seeds of the whole scenario give 1,382, 1,413, 1,906 and **3,510 ms**.

**One seed in four still has a slow spell,** which begins with a dismissal just after the return. Two guesses were wrong:

- Repairing nothing once the fetch's target is older than the kept rounds changed nothing. The burst comes while the target is fresh.
- Relaying only through nodes that have lately voted gave 1.5 to 5.0 s over six seeds, so the returning relays are not what is left.

Untested: the nodes that serve the history have never filled their links, and so take them for 2,300 kB/s. History may then delay an author's vertex.

## A reader who had not seen the project

A reader who knew other BFT protocols had only [the specification](../../docs/protocol.md) and the glossary, explained five things from them, and then read the code.
The safety argument, a dead author's dismissal and the comparison with published protocols came out right. A reading's way had to be pieced together from five sections.

- **Wrong:** that an old disk is always detected. It is only if a peer shows a forgotten vote; otherwise the node counts toward f. A table now gives the four cases.
- **Wrong:** that a straggler writes until the next term. Its lane is empty for three rounds.
- **Not rebuilt:** why q − 1 answers are enough at a start, since the proof spoke of q. Nor did the text say why a timeout certificate needs less than a quorum.
- **Used before they were defined, or never:** the numbered promises, dismissed, nil, open, rollback, sound, lost and pace. The worst riddles were the fence's timer and the checkpoint after a fetch.
- **Looser than the code:** h includes the node's own rounds, a lost node writes nothing behind its fence, and a vertex counts as full only above a least size.

All of these are mended. The mended text has had no fresh reader, and aggregation, congestion control and the table of odds were not checked against the code.

## The swarm's speed

A release build runs 6.5 seeds a core-second, so a million take 43 core-hours. Two thirds of that is the protocol's own step, and no function takes a tenth, so we
changed nothing. Preloading mimalloc saves 8%, and a larger cache in the C library's allocator costs 15%.
