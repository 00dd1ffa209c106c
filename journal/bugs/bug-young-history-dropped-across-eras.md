# Young history was dropped after the clocks had been wrong

**Found by** an independent test of the operator's tools, from reading. It was then shown on real nodes.

## How it showed

A log had a spell in which the clocks were nine days behind. Under a retention of seven days, nodes dropped the day-old entries before that spell. A restore left them out too.

## The cause

Both searched the log by halves for the last old second. Seconds rise only within an era.

## Options

| Option | Verdict |
|---|---|
| Judge by the newest era alone | It has the same fault, since clocks that jump forward begin no era |
| Stop at the first mark that is not old | Clocks that were a year ahead for a minute would stop all drops for a year |
| **Stop at the first mark that looks young, and pass over those from the future** | Chosen |

## The fix

`Retention::stretch` is that rule, for nodes and for the restore. Marks from the future go once a later one is old.

## What it costs, and what is left

History from clocks that were ahead may stay for up to twice the retention. Entries that were themselves logged under slow clocks look just like old ones before an outage, and go once all before them are old.
A restore sees only the last mark of each segment. The archives hold all of it in every case.

## Test

`drops::no_young_entry_is_given_up_because_the_clocks_were_wrong_for_a_while` failed on the old program.
