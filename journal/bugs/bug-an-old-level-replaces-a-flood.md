# An old, low level was shown in place of a flood

## Who found it, and how it showed

Three independent tests found it, each by another way. The log held a present level of 4 or 5 m, and `tidewatch gauges`, `/v1/sensors`, the metrics and the page gave a backfilled level of 1 m or less.

| What came with the backfill | Why that was enough |
|---|---|
| The present row shared a pack with old ones | A pack was dated by its last row |
| A gap | The overtaken reading was taken out of memory, and not put back for an entry with no date |
| A row with the battery alone | One newest *entry* was kept, and levels were then sought by index |
| A restart | A running node took any earlier date for a backfill, and the search after a restart only one that was two minutes late |

Two of the testers also suspected the page's rules, rightly. They began from a silent gauge's last entry, so a gap or a battery row turned a drowned gauge's `alert` into `unknown`.
Looking for the same mistake gave two more. A restarted node forgot each gauge's period, and so called a drowned gauge on time for up to 18 minutes. And a gauge whose last entry lay below a retention's floor vanished.

## The cause

Four pieces of code each worked out "the newest": one in the log's writer, one after restarts, one for levels and one for the list. Each had its own rule.

## The fix

`store/src/log/newest` has one definition, over rows and for each kind, which depends on the log alone. All four pieces are gone. Each series is a *track* that takes rows at either end,
so the same code reads back and follows the log. The search ends for a gauge once log time shows that no earlier row can be newer, which is about two minutes back if its clock is right.
Each rule on the page begins from the newest reading of its own kind.

| Option | Why not |
|---|---|
| Mend the four pieces | Each trigger had a cause of its own, and nothing would keep the pieces alike |
| Keep the values in the checkpoint | Every node would decode every reading on the protocol's thread. Old folders and snapshots would still need the search |
| The latest date wins, and nothing else | One wrong date would hide a gauge for ever |
| A row counts as at most an hour older than its log time | It is simpler, but a backfill would replace the flood of a gauge that drowned two hours before |

## Wrong guesses

- The first design called a date wrong if it lay two minutes after its own log time. But log time lags for some rounds after an outage, which is just when a gauge sends the present level and then its backlog.
  So a date is judged by the first mark that dates its round. Until that mark comes, the row is *doubted*, and its gauge is read again if log time then reaches the date.
- That lag also made an outage of an hour look like an hour of backfill, so the flood lapsed when log time leapt. Such a round now counts as logged five minutes before it was dated.
- A row from an earlier era was thought to lapse by itself. The test by property found otherwise at its eighth seed: the row outranked an hour of later ones. At its 34th, a bound from a later era ended the search in an earlier one. Times now carry their era.
- As first landed, a reading from a clock that was ahead hid all rows that were dated before it was logged. An independent test gave a gauge whose rows come 30 minutes late one wrong date, which then hid a flood.
  Letting any later row win would bring the first bug back for clocks that are always ahead. The two cases look the same, so the higher value is shown.
- It also showed no value until it was sure of it. The same test stopped both archives, and a node withheld a flood that it held. It now shows the best that it has read, and the page is not green meanwhile.
- A further test broke both of those mends. Wrong dates within one log time were still ranked by date, so the wrongest won. They now go by their order.
  And with the archives down, a backfill was shown as `on_time` over a flood that only they held. Such a gauge now has its value and is `silent`.

## What it costs

The writer does less than before. The first request after five idle minutes reads at least two minutes of the log, and each gauge's last 32 readings. For a gauge whose dates are far behind it reads up to an hour.
`/v1/sensors` now goes through the surveying thread, so it can wait 0.1 s longer, and its first answer can need the disk or an archive.

## What is left

A rain gauge has no level, and only its whole history shows that. So answers do not wait for a level that lies behind over 32 other readings. It is looked for during 0.1 s of each survey, and only 512 numbers deep in the archives.

## The tests

`the_newest_readings_depend_on_the_log_alone` makes 40 disordered logs, some of which begin without marks or time. It compares a plain reading of the definition with a node that watched, one that looks for the first time,
one with packs, one that restarted, a blank one, and one that began from a snapshot. `a_drowned_gauge_stays_high_whatever_it_has_logged_since` and `the_list_of_newest_readings_looks_into_packs` ask a node, and fail on the old code.
A folder that `197bc41e` had written, and of which that program gave the wrong level, gave the right one on all four nodes. Nothing is stored, so there is no migration.
