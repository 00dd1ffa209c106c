# Each restart gave a thief another day's allowance

**Found by** the outside audit, in `audit/edges/allowances.py`. A thief who was allowed 20 readings an hour logged 481, and 481 more at each restart of any node. A change of the roster did the same.

## The cause

Accounts lived in the memory of one epoch's machine. A new machine could not know what a gauge had saved up, so it took a day's worth of old readings on trust.

## Options

| Option | Verdict |
|---|---|
| Trust only gauges that were silent before the start | It strands an honest backlog that was half drained |
| Work the accounts out from the readings' dates | The thief chooses those |
| Read the last day of the log at each start | That is 17 GB in a full valley |
| Keep each balance in the checkpoint | A new format of the store, and a balance is wrong as soon as the node has missed some rounds |
| **Keep the number that each gauge could go up to** | Chosen. Spending does not change it, so it holds across missed rounds, and can be written seldom and with no sync |

## The fix

A serving node draws up those numbers at its start, at each epoch's, every ten minutes, and after a gap. They go to the file `allowances`. The next machine trusts a gauge up to that number and what it has earned since.
A new key or allowance opens a new account, so a thief's spending does not hold up the gauge's replacement.

## What it costs

A thread, and 13 to 17 bytes a gauge every ten minutes. A node that was down while a gauge signed a wide gap takes the gap for spending, and leaves that gauge's backlog to the pool and to other nodes.

## What is left

A node that has lost its disk grants a day anew. And **a lying node still brings a thief's readings in past every door,** at up to 1.5 MB/s. We worked through three cures, and built none:

- Voters refuse a vertex that passes an allowance. Their accounts differ, so a thief could have a correct author's vertex refused by half of them.
- Authors refuse such offers. The same differences would have them dismissed as censors, and a liar who is an author needs no offer.
- The ledger skips such entries. That is sound, but it needs a balance in each gauge's sealed state, since gaps make numbers no count. Firmware in the field hashes that state. It would take a second tree in the mark, the snapshots and the checkpoint, and a new protocol.

## Tests

`allowances::neither_a_restart_nor_a_change_of_the_roster_renews_a_spent_allowance` fails if the books are not recalled. `the_books_carry_what_was_left_and_what_is_earned_across_a_restart` has the honest backlog.
The liar was [stopped later](bug-liars-bring-thieves-past-the-doors.md).
