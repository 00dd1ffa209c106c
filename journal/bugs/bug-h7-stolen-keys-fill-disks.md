# H7: stolen sensor keys fill the disks faster than the documents said

Status: partly fixed. A restart [no longer renews a thief's allowance](bug-allowances-renewed-by-a-restart.md), and [nor does a lying node](bug-liars-bring-thieves-past-the-doors.md).

## How it showed

`SECURITY.md` named 1.5 MB/s. Ten stolen keys logged over 3 MB/s on four real nodes, and 9 MB/s against machines on a network in memory. Full disks stop all nodes at about the same time.

## The cause

The limit was on a vertex, and not on time. A vertex has the room of 200 ms at any quicker pace, because slow links or disks stretch rounds that far. Four nodes on quick links have rounds of 20 ms, so they could log ten times 1.5 MB/s.

## The fix

The rate is now kept in two places. Neither tells one sensor from another, so an honest backlog drains at the same rate, and sensors take turns as before.

- **A correct author** has a vertex's whole room after a lull, and from then on its lane's share of 1.5 MB/s. Slow rounds are as full as they were.
- **Every node** lets round r wait for as long as the certified vertices of round r − 3 take at that rate. That binds lying authors. All nodes have closed that round, so they wait alike and stay in step.

The second rule alone was tried first. It lets three full rounds through before it acts, which gave 1.8 MB/s over the test's 3 s. To count newer rounds would let nodes differ by whether a vertex had just arrived, and dismiss the authors that waited longer.

## The test

`stolen_keys_fill_the_disks_no_faster_than_the_valley_is_sized_for` was the expected failure, and is unchanged. `the_round_that_builds_on_a_full_one_waits_for_as_long_as_its_entries_are_worth` covers the second rule.

## Attempts to break it

Four real nodes of the development build, on four shared cores, were flooded by 30 stolen keys for 15 s. A node wrote 5.5 MB/s before and 3.4 MB/s after, journal included.
The honest gauges' p99 fell from 342 to 187 ms. The simulator's tests and the swarm pass as before.

A second reader (a model) ran four machines on a network in memory, with a lying author that fills every vertex with new readings from stolen keys. The log grew by 1.54 MB/s, with no loss and with 20%. No author was dismissed, and the honest gauges kept up.
That is `a_lying_author_with_stolen_keys_neither_outruns_the_rate_nor_has_correct_authors_dismissed`. On seven simulated nodes with 20% loss, two of which die, 4,000 gauges with the largest readings had a p99 of 352 ms, against 356 ms before.
With 60 stolen keys among them it was 437 ms, against 418. In the simulator, `regroup --nodes 7` now drains in 7.0 to 7.1 s in three seeds, against its limit of 8 s. CI does not run it. The former expected failure has kept its load and assertion.

## What it cost

A small valley on quick links now logs no more than a large one, about 15,000 usual readings a second. On seven simulated nodes, 80,000 readings that had waited out a blackout drained in 7.4 to 7.8 s in three seeds, against 5.8 to 6.7 s before. The promise is 15 s.

## What is left

The three rounds after a dismissal do not wait, so a lying author can add its own vertices in those.

[Allowances](../decisions/the-door.md) now hold a thief well under that cap, but a node keeps their accounts only in memory. After its start it takes a day's worth of old readings on trust.
In `audit/edges/allowances.py`, a thief who is allowed 20 an hour logged 481, and 481 more at each restart of any node. By reading, a change of the roster does the same.
To trust only gauges that were silent before the start would strand an honest one whose backlog was half drained. So the cure is to keep the accounts in the checkpoint, which was not built.

At 1.5 MB/s a thief still fills a disk in the end, as `SECURITY.md` has always said. A node cannot tell that thief from a gauge that hands in years of history, which it must take. Only an operator can, and to act on that needs keys that can be revoked.
