# A row that may be another station's can raise an alert, and ends none

## The problem

A gauge [skipped each row](stated-stations.md#shapes-in-place-of-words) in which an unread field had first changed between two inputs, since `Weir, Ford` looks so. But `calm, alarm` has the same bytes, and first changes just when the flood comes.
The flood's rows were then skipped with no gap, and a gate said `clear` until the gauge's limit had passed. An expected failure showed it.

No program can tell the two histories apart, so the default had to be safe in both:

| | If the row is the gauge's own | If it is another station's |
|---|---|---|
| A high level | It must raise the alert | A false alert is the lesser harm |
| A low level | It may wait for the owner | It must end no alert, and give no `clear` |
| Rain | A sum must not pass for whole | It must not be counted, least of all a step between two counters |

## The options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Sign such rows as any other | A calm second station ends a true alert |
| Refuse them only when time does not go on | The same, whenever the second station's file is the newer |
| Skip them, and sign a gap | The gate is `unknown` and not `clear`, but no alert goes out in the flood |
| Sign only a level above the last sure one | A gauge does not know the rules, and a rule with `below` is mirrored |
| A marker in the reading, as an import has | It is a new format for every reader and export. One that does not know it takes the row for a sure one |
| Have a failure code dated just ahead of the row, so that the row is late | It needs no change to the rules, but puts a value in the log that nobody measured |
| **Sign the row between two gaps** | Chosen. Every reader knows a gap |

## What each part gains

| Part | Without it | With it |
|---|---|---|
| A doubted level is signed, behind a gap | A flood of 4 m under a threshold of 2.5 m gives `clear` | `alert` at that row, and `unknown` at a lower one |
| The first reading behind a signed gap never shows a gauge low | A calm second station ends the alert under a rule with no hold | The alert stands through 33 such rows, for `above`, `below` and a rise |
| A gap follows the row too | The row could be the start of a hold or of a window that ends an alert | Those begin at a sure row |
| Rain and any counter's total are skipped, behind a gap | Totals of 11, 40 and 13 would give 29 mm. To skip them as before signed no gap, since the next total holds a skipped one's rain | A gap, and then 2 mm |
| A doubted second value for one time is skipped, behind a gap | A table that has two stations at each time merges them | The first station's values stand alone |
| Rows under a doubted title are still skipped, but behind a gap | `clear` until the limit, if the title held a state | `unknown` at once |
| The spool signs a doubted level's gaps, and only if the row is new | Each download that overlapped an old flood would put the gate in doubt again | No further gap |

A row under the field's first text is sure again. So an honest logger has its all-clear without its owner: at its second calm row, or once window and hold are served.
The gauge names the text and the cure for each doubted row, in a dry run too, and exits with 1. `--import` skips such rows, since an import raises no alert.
No stored form of the spool or the decoder changed. The rules' cache has one more flag, and is made anew.

Three tests play this on four real nodes, with a real gauge and a follower whose rule has no hold: files of one row with a start of the gauge for each, a second station, and a broker.

## Wrong guesses

- We took a gap before the row for enough. A gap only rules out readings that are dated before its log time, and log time lags. With no window and no hold, the very next reading showed the gauge low. A gap behind it takes that back only if both are in one round, which a lying node can prevent. So the rules had to change.
- That change first held for every hole. But two tests want `clear` at the first good value after a failure code, and nothing is in doubt about that value. It now holds only for a gap that the gauge has signed.
- A second value for one time was first to be known by the time of the row before it. In a table with a row for each kind, that would have skipped every level of a flood. The spool knows which kinds each time has.

## What a second reader found

It gave 4,692 calm rows of a second station in a flood, on four real nodes, through 453 kills of the gauge, 12 of nodes and 17 of followers. Each was logged once and between gaps, and none gave `clear`. But it found four faults beside that path, which are mended:

| Input | It gave | Now |
|---|---|---|
| The owner lists the states so far as `station`, as the message first advised, and then `alarm` comes | `clear` in the flood | A gap. The message names `remarks` first |
| A replaced logger has another `serial_no` | `clear` in the flood | A gap |
| A title changes, and the clock is 30 s back | `clear`, since the rows passed for old ones | A row of the last hour always has its gap |
| Another station's download of a month ago | 59 of its 60 rows became imports | A doubted row from over a week before the spool's last is skipped, behind a gap |

Its next pass found that a new name under a clock that is over an hour behind still got no gap, as with a replaced logger whose clock is not yet set. Age had been the only sign that a row came again with an overlapping download.
We then also asked that the input end in a sure row of a later time. The reader showed that an export which is sorted by time still passed, and that one with its newest rows first now had a gap at each download.
That would have been a third special case, so the test of age has gone: a row that is skipped for its name always has a gap. The price is that downloads which overlap such a row leave the gate `unknown` until the owner declares the cure, which the gauge names each time.

A last reading found that two unread rows of the former logger, behind the skipped ones in a sorted export, gave `clear` until the next download. So a gap now also follows the rows that came with a skipped one. The reader's script then gave `unknown` in all three of its cases, on real nodes.

**That cure is only partial.** It lasts for one message, and a file is read 4 KiB at a time. With 600 more rows of the former logger in the export, real nodes gave `clear` at 4 m again, and `unknown` at the next download. The doubt must last until its input ends, through a restart too. That is not built.

## The price

- Another station's levels do get into the log, each between gaps, and can raise a false alert. A low one can too, as the base of a rise, which it must be for an honest rise among doubted rows to alert. Officers can reject them. A field that surely names a station, such as `site`, still keeps them out.
- If two stations share one input, and the field first changes as time goes on, it is still taken for a state, and both are signed as sure.
- A gate stays `unknown` while a field keeps its new text, or two stations' rows take turns, until the owner declares the cure.
- An honest logger's rain raises no alert while it is in doubt. Nor does a row that shares its time with the last calm one, or stands under a changed title. The gate is `unknown` then.
- A counter's first sure total holds all the rain of the doubted ones, which can pass for a cloudburst.
- No gate is `clear` while a second station's rows arrive, even under a declared `station`, until the owner passes them over with `only` or narrows the input. At first a declared `station` spared the gap. But an owner who lists a replaced logger's name there would then have had `clear` after the next replacement.
- After any signed gap, a rule with no window and no hold needs two readings for `clear`, where one could do.
- A rule on silence counts a doubted row as a sign of life.
- A follower that has not seen the first gap can take one low row for sure until the second. That is one of an earlier release, or one that starts at that very row, and only if the two gaps are in different rounds.
