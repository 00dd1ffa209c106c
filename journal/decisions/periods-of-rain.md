# Rain's dates show its losses

## The problem

A sum of rain is wrong for its whole window if one row is lost or doubled. The gauge inferred both from the transport: a broker's packet identifiers and uptime, a file's inode, whether downloads overlapped. That missed every loss before the transport. On four nodes, one missing row of 20 mm left a rule on 10 mm at `clear`. One LoRaWAN frame with two times of receipt turned 5 mm into 10.

## The options

| Option | Outcome |
|---|---|
| Learn the pace from the rows | Rejected. Lost rows teach it a slower pace, which then excuses them |
| Record numbers or frame counters | Rejected for losses. They restart with the logger, and most formats have none. They do [show repeats](#what-identifies-an-amount) |
| Leave holes to the rules | Not enough. Rules must allow for a late row, so one missing row passes |
| **A stated period** | Chosen. A step of over one and a half periods gets a gap, and a further amount within half a period is set aside |

The hole ends the false `clear`, and the half period ends the doubling. Neither does the other's work.

A further amount leaves a gap, since it may as well be true rain. One of zero is dropped without a word, or every repeated frame on a dry day would put a gate in doubt.

**Neighbours come from the spool's rows, and not from the last time alone.** With only the last time, the first live row after a correction or a backfill would get a needless gap, and a resent frame would be signed when its file was read again. The spool already reads the pages that hold a row's time, and now reads one and a half periods further.

**Amounts without times go on.** To refuse them was the first plan, but the guide's first example has one. A live row is dated as it comes, so the same two checks apply. Our first version then set aside true rain whenever a pause of the gauge brought quick rows together, so the second check now needs half a period that is longer than any wait. With no stated period, holes are judged by the rules' default of 2 s. A slower gauge then signs all its rain with a gap before each row, and names the key to add. It still raises alerts, which a refusal would have ended.

Amounts that are dated, or declared to come by `arrival`, are refused if they have no period. The default would sign a resent frame twice.

## What identifies an amount

The period cannot see a repeat that comes when the next amount is due: `f_cnt` 1 with 7 mm, twice and ten minutes apart, gave 14 mm. A declared `frame` ended that, but it passed over any row with the number and values of one of the last eight. So a sender that joined again in steady rain lost true rain, and one whose counter stood still lost all of it.

| Way in | An amount is known by |
|---|---|
| A file, or any row with the time of its measurement | That time, which a repeat keeps |
| A network server's uplink, whose time is that of its receipt | Its frame number and values, and in JSON its session. The gauge finds these by the servers' own names |
| A broker's redelivery | Its time. Without one it is not live, and is set aside behind a gap |
| A publisher's repeat without a time, which the broker passes on as new | Its `frame`. A declaration that gives neither is refused at the start |
| Standard input or a port, without times | Its arrival, since neither repeats anything, or a frame number if it has one |
| Modbus | Nothing, since two polls may find one amount. It is refused, and the cure is the total |

| Option | Outcome |
|---|---|
| Refuse rows that have an undeclared number | Rejected. It drops the rain of a gauge that works, to ask for what the row already says |
| Compare with the last frame only | Rejected. It is safe at a join, but signs 41, 42, 41 |
| Take every fall of the number for a restart | Rejected for the same rows |
| **A counter needs `n` frames to come back to `n`** | Chosen. One rule covers joins and wraps of any width. Frames are counted by the rows between and by the periods that have passed |

A low number that no other has followed is a repeat for four periods. If it then still comes, or comes with other values, its counter stands still and is ignored. A new number also proves an amount new, so true rain that comes early is no longer set aside: five frames of 7 mm at minutes 0, 10, 18, 20 and 30 now give all 35 mm. Eight frames take 160 bytes of the decoder's state. The older memory had no times, so it is dropped at the upgrade.

**What no program can tell apart.** Take a sender with no number, whose rows are dated on receipt. In one history 7 mm fall in each of two periods. In the other, the first message is repeated a period later, and the second is lost or yet to come. The gauge gets the same bytes at the same moments, so any rule that counts once in the second history halves the rain of the first. It counts both. Where only the rows show that they have no time, as with a bare number on `weir/rain`, a refusal would come row by row and drop all rain, so those go on too.

The same holds for a repeat and a counter that stands still from its first row, in steady rain. There the gauge believes the number, or numbers would be of no use. The periods that it passes over are a hole, so no gate says `clear` on them.

**The memory has a bound,** so at first a repeat that came over eight rows after its frame counted twice. A longer memory would only have moved the bound. Now a number below all that are remembered is old, if it comes within a period and a half of the last amount. Its rain did not fall now, even if the frame had never come before.
After a longer silence it may be a replaced sender's, and up to 16 it may follow a join. Both look just like an old repeat with the same amount, and both count, since to skip them could hide a flood. A sender that is replaced within one period loses one amount, behind a gap.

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
