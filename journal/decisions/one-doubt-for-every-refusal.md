# One doubt follows every refusal

## The problem

A review of 48088cfe counted eleven fixes of the gauge's stations, of which eight were rewritten by later ones. Each added a gap for one more way in which a row could be refused, and the default was still to forget a refused level.
So we first wrote down the invariant as an oracle, `source/tests/river.rs`. It makes a true river, replaces or breaks the logger as the flood comes, and varies its clock, the export's order and overlap, the kind of input, the gauge's own clock, and kills. It runs the real decoder, spool and rule.

| Change as the flood comes | Stories that left the gate `clear` at 48088cfe | Afterwards |
|---|--:|--:|
| Separator | 37 | 0 |
| Time format | 31 | 0 |
| Unit | 31 | 0 |
| Column's name | 27 | 0 |
| Series | 24 | 0 |
| Above the range | 22 | 0 |
| Name, in a long sorted export | 1 | 0 |
| All, of 200 | 173 | 0 |

Nobody had reported the separator or the column's name.

## The design

`Decoded::refuse` and `Pass::measure` report each refusal, with its kind if that is known. `spool/doubt.rs` signs a gap, and holds each later row of that kind between gaps until one is shown to have been made later. That is part of the spool's state.
`Missing::Doubted`, `skip_in_doubt`, `skips_in_doubt` and `has_skipped` are gone. So is the dry run's copy of the spool's logic: it uses a spool in memory.

| When should the doubt end? | Verdict |
|---|---|
| At the next good row | This was the bug. A sorted export puts the former logger's calm rows behind the flood |
| At the input's end | A followed file and a port have none, so one bad line would blind the gauge for good |
| At a row dated after the refusal, by the gauge's clock | It fails open under a slow clock and blinds under a fast one, and boards without a clock are the usual case |
| After a pause in the input | A slow disk or a restart makes pauses within an export, and a quick logger makes none |
| **At the input's end, or at a row that comes at the logger's pace once all before it is read** | Chosen. It needs only the clock's rate. Dates may run four times as fast as the clock, and an export's run hundreds of times as fast |

Three refinements keep honest loggers `clear`. Only the oracle's third test measured them, which wants `clear` at the second new row though every download has the bad line.

- A bad number under the logger's own name, in a row that is in order, is placed by its date. A later date ends its doubt, just as it would end a flood that had been signed.
- The doubt is kept for each kind. Otherwise a dead thermometer would put a gap around every level.
- The last 32 refusals are known by a digest, so that an overlapping download raises no new doubt. To take a refusal for old because repeats follow it, as is done for rain, is wrong here: that is just what a sorted export looks like.

A counter's own faults, such as a total that goes back, keep their own accounting, since the counter knows what rain each loses.

## Wrong guesses

- The oracle's first version missed the long export. It logged everything at the true time, and a gap rules out all rows that are dated before its log time. The bug needs the lag of log time, which the oracle now has.
- For the same reason, a rule that held rows dated within an hour before the refusal was written and deleted. The rules do that already, and a test of the former logger's last download shows it.
- We hoped that a row which is signed without its refused value would need no gap, since the rules see a missing value as a hole. They do only if the two kinds came together in the last two readings.

## The price

- A gap takes a number, and each row in doubt takes two. One broken line early in a long file doubles that file's entries.
- A sum is `unknown` for its window after any refusal, also of another kind, and also for a counter that is never reset. A line that cannot be read may be the first of a logger whose totals never will be.
- A logger with a recurring bad line is `unknown` until it is declared. So is one whose downloads keep over 32 bad records ([since raised to 1,024](../bugs/bug-old-bad-rows-keep-a-gauge-in-doubt.md)), or that keeps one without a time in a pipe.
- Over forty existing tests had to be told of their new gaps.

A file of 1,000,000 sound rows was read by release builds, three times each in turn, on four cores of a busy machine. The later build has this round's other changes to the spool too.

| Processor time | 48088cfe | Afterwards |
|---|--:|--:|
| Into a new spool | 6.1 to 6.7 s | 6.8 to 7.0 s |
| A dry run, with the same output | 7.1 to 7.5 s, in 206 MB | 14.9 to 17.4 s, in 61 MB |

## Did the gauge grow?

Yes. Outside its folders of tests, `crates/gauge/src` had 20,384 lines at 48088cfe.

| Change | Lines |
|---|--:|
| This doubt, with its inline test | +324 |
| [One fingerprint](one-fingerprint-for-an-instrument.md), failure codes and the gateway's clock | +200 |
| A link's monthly folders, and the gap for a lost pipe | +77 |

The special cases that went were a few lines each, and did nothing for most refusals. What replaced them has to know when a doubt may end, which they never asked.
