# Which values count in a span?

## The problem

Crests, series, the chart and Python each chose values by code of their own, and [disagreed](../bugs/bug-readers-disagreed-on-a-span.md). A series judged a value before an officer's offset and a crest after it, and the chart knew no offsets.
`Figures` in `proof` is now the one place, and Python has its own copy, as it has of every format. Except where a trial is named, the options were weighed on paper.

## A correction, or another row?

A gauge signs a logger's correction as a further reading with the same date, and nothing marks it.

| Option | Why, or why not |
|---|---|
| The last value of a date counts | **This was built first, and was wrong.** A trial piped 1.2, 3.5 and 1.0 into a gauge, which dated all three in one millisecond. The crest would have been 1.0 |
| Unless their numbers are consecutive | The newest row is the one that is most often corrected |
| Mark corrections in the reading | It is exact, but does nothing for the history that is logged already |
| **The last counts, if the date is a whole second** | Loggers write whole seconds, and a date of arrival is one in a thousand times |

By the log's clock nothing is replaced, since whoever asks so does not believe the gauge's dates.

## A sum that lacks a row

| Option | Why, or why not |
|---|---|
| A column of flags | It breaks every program that reads the table, and one that ignores it is still misled |
| Count rows against the period | A row that is a moment early falls in the step before, so honest loggers would lose sums |
| Empty every step between a gap's neighbours | A neighbour can be an import from years before |
| **Empty only the neighbours' own steps, unless the period puts the lost row outside** | The steps between them have no rows anyway |

A second reading found that this empties whole sums, which `48088cfe` gave: a level probe that failed in every other row cost its logger all sums of rain, and so did a hole that a later download had filled.
We wrote an exception for a step that has one value for each of the roster's periods, and took it out before running it. A counter that is reset in the rain signs just such a step, with a gap to say that it is too low, so the exception would have turned an empty cell into a wrong one. Only a gap that names its kind can tell them apart.

Gaps are noted in the first pass, and cost a second only if they can border on a reading of the table.

## Values that were declared true

The log does not say what a gauge has declared, and firmware or `submit` can sign anything. Counting all would make crests of their failure codes. A word in the reading, like an import's, would be exact for new readings, but touches the spool, packs and every export.
So the record's ranges are widened to what exists on Earth, and rules keep theirs. A flow of just 999 is still left out, and `history` says so.

## The chart

It is read in parts, and keeps only each moment's ends and extremes, so a correction may not be among its points. Each part therefore names the dates that it replaces. It begins again when officers correct its span.
A total of rain is asked of the series, since adding up parts would count a corrected row twice.

## The cost

`benchmarks/series.py` has a month of 50 gauges. These are three nodes' times in one run of development builds, on three cores of a busy machine.

| `/v1/series` | Before | At first | With parts read in the log's order |
|---|--:|--:|--:|
| The mean of 15 minutes | 0.43 to 0.46 s | 0.54 to 0.55 s | 0.50 to 0.64 s |
| The least of each minute | 0.85 to 0.97 s | 1.8 to 2.1 s | 1.02 to 1.08 s |

We first blamed a division and a clone for each entry, and taking those out gained nothing that showed. The cause was that a table's third window read its parts out of order, so readings passed for late ones and were counted again. That had cost only means and sums before, and the benchmark has neither at that step.

## Evidence in place of a guess

A whole second was a guess, and it [hid true crests](../bugs/bug-true-rows-passed-for-corrections.md): 1.1 m for 3.5 with three rows in a second, and 2.5 m for 5.5 under a clock that was set back. We looked for what the log itself shows. These were weighed on paper.

| Evidence of a correction | Why, or why not |
|---|---|
| Its number is not next to the first value's | A clock that is set back by two periods signs just that |
| The next reading skips dates that are logged | A true row that equals an old one is dropped as a copy, and so skips one too. The next reading can lie outside the span, so two spans would disagree |
| It was logged later than the first | So is each row of a coarse clock, and a backlog logs a correction together with its row |
| The gauge marks it, or moves a new row by a millisecond | On a pipe or a broker the gauge cannot tell either, and says so in its own notice. It does nothing for what is logged already |
| **It is an import** | That word is signed, and says that the row is an old record |

So only an import hides a value from a crest, and not if it [follows an import of the same date](../bugs/bug-bursts-were-told-by-numbers-alone.md), since an imported file can have a coarse clock too. The cost is that a logger's own correction of a spike leaves the crest too high, as in `48088cfe`. That error is on the safe side, `history` names the later value, and an import mends it.
A mean or a sum must choose, since to count both would double corrected rain. It keeps the last. The rules take successive rows of one date for tips unless the gauge states a period, so there the sum is given as a least one, which is true either way.

## The sum that is known

An empty cell [threw away whole sums](../bugs/bug-whole-sums-were-left-empty.md), and a gap does not name its kind.

| Option | Why, or why not |
|---|---|
| A mark in the cell, such as `>=7` | pandas then reads the whole column as text |
| The sum in its cell, and a flag beside it | A program that knows no flags takes a short sum for a whole one |
| A parameter that asks for partial sums | By default the user still gets nothing |
| A second column for every gauge | It changes every table of sums |
| **A second column for the gauges that need one, filled only where the first is empty** | Sound tables keep their shape. A program that reads a gauge's column gets no short sum, and one that adds all columns counts nothing twice |

A node sends the header with its first window, so that window looks at all of a table's rows for gaps and rejections. It [looks for tips too](../bugs/bug-late-tips-had-no-column.md).
