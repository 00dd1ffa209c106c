# After a stall, a busy node closed its gauges' connections half served

Status: fixed, though [the recovery is still slow](bug-t18-retries-after-a-stall.md#what-is-left).

## How it showed

On a full machine, the audit once found that the nodes' APIs answered next to nothing. We got the same from four real nodes of a release build on one core, with 4,000 gauges on connections of their own at 2,000 readings a second. After a stall of 15 s, the receipts fell by degrees to under 20 a second, and the nodes closed 278,000 connections. Nothing was lost.

The gauges must have processor time to spare for that. Where they shared two busy cores, they could not retry fast enough, and the backlog drained in 15 s.

## The cause

We first suspected the searches of the disk for old receipts, but those had 3% of the time. We then had nodes print whom they closed. In the worst seconds, none of a node's 2,048 connections had brought a reading, and those that it closed had had one turn each.

On a slow processor a request takes three turns to be read, and about eight to be answered. Each turn waited for a whole lap of the address's connections, which took seconds. Meanwhile each newcomer had the oldest connection closed, and that one's gauge came back as a newcomer. So the node spent its time on first turns. The busier it was, the less it finished.

## The fix

- Once a connection has had a turn, its next seven go ahead of its address's other connections. Shares between addresses are as they were.
- Its age counts from that first turn. Behind a long queue it was otherwise the oldest, and the next to be closed, just as it was served.

In the test, twice as many clients come as there is time for. Of 1,000 possible answers, 47 were given before, 563 with the first rule, and over 800 with both.

These are real nodes of a development build, four on a core, under `tidewatch-load --apart --stall --steady --cold --seconds 8 --drain 16 --rates 1400`. The machine was crowded, so single runs say little.

| Nodes | Runs | p99 in seconds, with the stall | Checks of signatures for each reading |
|---|--:|--:|--:|
| Before | 4 | 23 to 37 | 1.7 to 4.2 |
| The first rule | 2 | 19 and 27 | 1.2 and 1.7 |
| Both | 2 | 18 and 22 | 1.1 and 1.3 |

We then ran the first case again on release builds. The old nodes left a request for their metrics unanswered until the tool gave up. The new ones drained in 11 s in one run. In another they took over 30 s, but went on giving about 3,000 receipts a second. One more run of each is left out, since its stall began late.

## What else we tried

- **To accept nobody while turns are due** did best. It drained in 10 and 15 s at 1,200 readings a second, where the old nodes did not within 14 and 16 s, and it halved the closings. But the kernel's queue knows no addresses, so any stranger who kept a node busy could keep gauges out.
- **To close the oldest gauges' connections once they hold two thirds of the room** gained a little in two runs. It gives up the rule that a connected gauge outlasts all strangers.
- **Gauges that pause for a quarter of the lag that a node has named,** and replace no failed helper meanwhile, gained nothing that we could tell from chance. Our guess is that the log is quick again long before the API is.
- **With pauses of up to 4 s after any failed node as well,** one run drained in 9 s. But a gauge does not know a closed connection from a refused one, and after a blackout it must find a living node within about a second.

## What it costs

A stranger at a gauge's own address can put eight turns of each of its new connections ahead of the gauge's first, where it could put one ahead of each.

## The tests

`a_crowd_that_comes_too_fast_does_not_waste_the_nodes_turns` fails without either rule. `endless_requests_at_a_gauges_address_hold_it_up_only_for_their_openings` fails without the bound of eight.
