# A series put rain in the step after the one in which it fell

**Found by** an independent test of 48088cfe.

## How it showed

Loggers report on the hour, and a row's rain is what has fallen since the row before. The 18 mm of the last hour of 1 March stood under 2 March. With a step of one period, the whole series was one step late.

## The cause

Each step took in its start and not its end, for every kind. That suits a value at an instant, and not an amount over the time before it.

## The fix

For rain, `Series::dates` is one millisecond later, so a step takes in its end and not its start. The search of the log and the cells use that one range. It goes by the kind and not by `sum`, since the highest row of rain is an amount too, and a sum of levels is none.

## Test

`rain_counts_in_the_step_in_which_it_fell_and_a_level_in_that_of_its_date`.

## What it costs, and what is left

Tables of rain that were saved earlier differ from new ones by the rows on their steps' edges. A row whose period spans two steps counts whole in the later one.
