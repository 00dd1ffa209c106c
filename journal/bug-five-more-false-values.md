# Five more inputs gave false values with exit code 0

## Who found them, and how they showed

An independent test of loggers' formats left the first two as leads. The other three were expected failures, since each has a twin with the same bytes. We had stopped there, but a twin is a reason to choose the safe reading, and we had chosen the other.

| Input | What was signed | Cause | Now |
|---|---|---|---|
| `Level 29.9 inHg` | 29.9 m | A word that is no known unit passes for the next label | Seven more units of pressure are known |
| `"unit":"ft","unit":"m"` | Metres | Doubled names were checked only on the way to a value | A doubled unit sets the row aside |
| A document in feet with `NaN` on its second line | Its last row, as metres | A fault in the first three lines was taken for a JSON line that was cut short | The rest is refused, unless the next line begins as the broken one did |
| Totals 121, 0, 122 with `resets` | 24.4 mm | Only a fall of over 50 mm was doubted | 0.2 mm and a gap |
| 01:00, 01:15, 01:00 as the clocks go back | The repeat, an hour later | Any step back was taken for the second pass | It is set aside, with the rest of both hours |

## What we weighed

**Broken documents.** Refusing whatever follows any open bracket was simplest. It costs a true row after each line that is cut at a colon or a comma, and all rows of a CSV with trailing commas once noise has put `[` at a line's start. A row that is cut short begins as its siblings do, and a document's wrapper does not, so that decides.

**Counters.** Doubting every fall would sign a gap on each dewy morning, when 0.2 mm follows a day of 0.2 mm. So a fall of up to 1 mm is trusted, and that is the most that such a glitch can add. Only the first move after the fall is doubted. A true storm whose first row exceeds all of the day before is now signed too low, behind a gap.

**The repeated hour.** Our first rule refused any step back that fitted the pace. Tips at 01:58, 01:59 and 01:01 fit it too, so a storm would have lost its second hour. The rule now needs the repeat to be the nearer reading. An overlap of half an hour or more equals the clocks going back, which is far more common.

## The tests

The last tests of `decode/tests/own_forms.rs`, `counters.rs` and `times.rs` failed before the change. `a_json_line_that_is_cut_anywhere_costs_no_other` guards honest lines.
