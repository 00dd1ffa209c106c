# Rain's dates show its losses

## The problem

A sum of rain is wrong for its whole window if one row is lost or doubled. The gauge inferred both from the transport: a broker's packet identifiers and uptime, a file's inode, whether downloads overlapped. That missed every loss before the transport. On four nodes, one missing row of 20 mm left a rule on 10 mm at `clear`. One LoRaWAN frame with two times of receipt turned 5 mm into 10.

## The options

| Option | Outcome |
|---|---|
| Learn the pace from the rows | Rejected. Lost rows teach it a slower pace, which then excuses them |
| Record numbers or frame counters | Rejected. They restart with the logger, and most formats have none |
| Leave holes to the rules | Not enough. Rules must allow for a late row, so one missing row passes |
| **A stated period** | Chosen. A step of over one and a half periods gets a gap, and a further amount within half a period is set aside |

The hole ends the false `clear`, and the half period ends the doubling. Neither does the other's work.

A further amount leaves a gap, since it may as well be true rain. One of zero is dropped without a word, or every repeated frame on a dry day would put a gate in doubt.

**Neighbours come from the spool's rows, and not from the last time alone.** With only the last time, the first live row after a correction or a backfill would get a needless gap, and a resent frame would be signed when its file was read again. The spool already reads the pages that hold a row's time, and now reads one and a half periods further.

**Amounts without times go on.** To refuse them was the first plan, but the guide's first example has one. A live row is dated as it comes, so the same two checks apply. Our first version then set aside true rain whenever a pause of the gauge brought quick rows together, so the second check now needs half a period that is longer than any wait. With no stated period, holes are judged by the rules' default of 2 s. A slower gauge then signs all its rain with a gap before each row, and names the key to add. It still raises alerts, which a refusal would have ended.

Amounts that are dated, or declared to come by `arrival`, are refused if they have no period. The default would sign a resent frame twice.

## Counters

**A reset can hide.** A daily total of 3 mm at 23:50 and 14 mm at 00:20 gave a step of 11. To sign 14 is wrong too, since stations reset a moment late, and the row of midnight may still have yesterday's total. So the gauge signs the smaller step, behind a gap. `resets` now takes the time of day.

For a plain `resets = true` we weighed three defaults. To refuse it would stop working gauges. To assume midnight would miss a water day that begins at 09:00, and any station whose rows are in UTC. So any whole hour counts, while the total rises and is small enough to be one row's rain. That costs such a gauge a gap in each rainy hour until its owner states the time.

The first version took 3, 0 and 4 mm around a stated midnight for a glitch and its return, and signed 1 mm. A fall at the stated time now clears that doubt.

**A clock can go back.** New totals under old dates were passed over as repeats. To compare them with the last total is not enough, since a file that is read again has higher totals from before each reset. So the gauge keeps the date since which the counter has only risen, and its peak before that. A total above that bound was never seen, and is named behind a gap. One under an old peak, dated before the last reset, still passes for a repeat. The gauge is then silent, so gates answer `unknown`, and the next true date has the rain.

**A long silence stays one step.** 48 mm after two silent days is drizzle, or a cloudburst that has just woken the logger. To spread it would invent readings and miss the cloudburst, so the step is signed whole, and may raise a false alert. It has no gap before it, which tells it from an amount after a hole.

## Size

The periods added 374 lines of source and removed 126.

## What is left

A followed file keeps its place when its owner declares a missing period, so the rain that was set aside is logged only once the file is given to a plain `--file`. We tried marking the decoder's state as changed. That did nothing, since a followed file is then read again only for its header and counters.
