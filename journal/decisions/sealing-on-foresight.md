# Two certificates a round, not three

## The problem

The first real run at 1,000 nodes saved readings with a p50 of 598 ms and a p99 of 872. A reading waited for its round,
for its vertex to spread, and then for three certificates in a row: echo, ready, seal. Each is four hops up and down
the gatherers, about 100 ms at 15% loss. The profile said the same of CPU: BLS was the largest item, 23 of 75 ms a second.

## Options

1. **Carry several phases in one signature**, as chained protocols do: this round's echo with the last one's ready. On
   paper it saves nothing here. Rounds are slower than phases, so each phase would wait for the next round.
2. **Put the head into the ready statement.** It works, but changes the seal's format, and with it every verifier.
3. **Let the vote for the seal be the ready.** A node journals its readies, keeps them to itself, and signs the head
   that they imply. The seal keeps its format. The readies are sent only if no seal comes.

We built the third. The argument is in [the specification](../../docs/protocol.md#the-fast-path).

## Numbers

`tidewatch sim`, 1,000 nodes, the first 24 s of `valley.toml` with the kill at 4 s. The loser is commit `2ffc8dc` with
`TIDEWATCH_TRIAL=three-votes`; these runs were made at `d8c9032`, where the switch first appears.

| | p50 ms | p99 ms | Packets/s | CPU ms/s, modelled |
|---|--:|--:|--:|--:|
| Three certificates | 486 | 712 | 623 | 49.5 |
| Two | 402 | 638 | 542 | 41.9 |

## What we got wrong

- We first let a node sign a second head when its guess was undone. That is safe, but gives up a property worth
  having: with one head a round, not even a bug in the ordering can make two seals for it. So a wrong guesser now stays
  silent for that round. It costs nothing, since the anchor that undoes the guess is sealed at the same moment.
- A restart derives the unsynced log again from the journal. We assumed that the rule would give the same answer, but
  a foreseen round may never be decided by the rule at all. The journal now notes which lanes each sealed round kept.
- The simulator demanded that all correct nodes vote for one head, and seed 175 failed at once on an honest wrong guess.
  Our replacement for that check was too weak, as an independent review showed by planting a bug that it missed.
  [attack-review.md](../reports/attack-review.md) has the stricter one.
