# An order's expiry after a blackout

## The problem

A node went by its own clock on an order's expiry only once the log's time had checked that clock, since [one wrong clock](../bugs/bug-expired-change-comes-into-force.md) could otherwise hold up rounds. A liar in a bare quorum can keep the log undated after a blackout. A test on real nodes had it log an order that had expired an hour before their start.

## Options

| Option | Verdict |
|---|---|
| Always go by the node's own clock | One wrong clock in a bare quorum blocks every change |
| Carry no order until the log is dated | A valley with no clocks could never change its roster |
| Leave it as a limit | The two histories differ in what the other correct node's clock says, so they can be told apart |
| **Go by the own clock, unless a quorum has answered and fewer than f peers are past the date too** | Chosen. It uses the question that nodes already have for clocks, and only while an echo is withheld |

Both tests now pass: the liar's, and the one with a clock that is a day ahead. It took 55 lines.

## What is left

If the nodes' clocks stood still through the blackout, nothing shows that time has passed. And a liar that sides with one wrong clock can have a good order withheld while the log is undated, which costs time.

## Protocol 1

Nodes now heed an expiry, and a client's seal, under protocol 1 too. Those exceptions only served earlier programs in the same valley. How protocol 1 dates a round must stay, or such a valley could not log the change that ends it. So `tidewatch status` fails until it has, and also while first rosters with no salt differ. We did not make that a node's condition, since load balancers would then drop a valley that works.
