# What a value means is stated, and never inferred from its neighbours

## The problem

Nine open bugs of the decoder had one shape. A value, a time or a word could mean two things, the decoder chose by the rows before it, and each rule for choosing had an input on which it signed a false value or skipped a true one.

| What was guessed | From what | What it got wrong |
|---|---|---|
| Whether 999 or 9999 is a failure code | Whether the last value was near it, or a `range` held it | A dead sonar's 9999 mm gave `clear`, and a true leap to 999 mm was skipped |
| Which of the two equal hours a time is in | The pace and direction of earlier times | Overlapping downloads were signed an hour late |
| Whether `R45Boot` is whole | Whether the last two values had that word | True values with a new word were skipped, and a third cut one was signed |
| Whether one word is a header | Whether it stood first | Rain under `Niederschlag` was signed as a level |
| Which instrument a second level is from | Its order in the row | Two cut rows were signed as one, and rain was logged twice |

Each had been narrowed two or three times, as `bug-999-under-any-conversion.md` shows. In each the same bytes arise from both meanings, so no further rule could have ended it.

## What was chosen

The declaration says it, or the value is refused with the key that would say it: `genuine`, `ignore`, an offset in the time, `--columns`, or another kind. Only a counter still depends on earlier rows. A seeded test reads columns whole and cell by cell, and requires the same rows.

The price is real. A level in millimetres loses its 999 until `genuine` lists it. A logger on summer time loses up to two hours a year. A logger's banner stops an undeclared table. All three are said aloud, and gates answer `unknown` meanwhile.

Three uses could go on unchanged, since nothing about them is in doubt:

- A time in the repeated hour is signed while the gauge's own clock shows that the second pass is still to come. That halves the loss of a live gauge.
- Twelve usual words for a failure, such as `ERR`, cost only their row. Nobody names a column so. Without that list, `1.25`, `ERR`, `2.37` shut out a flood.
- A last row with no newline is signed if its last cell is neither read nor a unit.

## Rows that are not the river

Reports from other projects gave more inputs that were signed in silence. Each was mended as a kind.

| Input | Options | Chosen, and why |
|---|---|---|
| A test uplink from a console | Let `only` match an absent field; a key `unless`; built-in marks | All three. `only` cannot exclude one flag of a list, and a key alone would not protect a declaration that was copied from the old example |
| Two series in one input | Name two values of one time; refuse lists that interleave; a key `series` | All three. The first misses series whose times differ, and the second misses flat lists. An `only` in each example was rejected, since an example cannot know its user's station |
| A unit in a document's head | Refuse any unit in the document that differs; match descriptions by name and place | The second, and then the first for units that belong to no other value. Matching by place also catches a battery that has moved to the level's place |
| A bare `nan` | A JSON5 parser; quoting six known words after a failed parse | The second. Valid documents pay nothing, and no other broken document begins to pass |

A second look at the unit's kind, with heads in the forms of five services, found four more that passed in silence: a list of column names such as `level_ft`, a description under the field's own name, `feet above datum`, and `"units": "english"`. All four are checked now.

Two values of one time are signed as well as named, since a flood under dates that are already logged raises its alert only through them.

The 14 examples were saved again in 473 ways, as editors and spreadsheets do. None was misread in silence.

## What a second look found

About 90 further inputs showed that each defence knew only the form that had prompted it, since its tests varied names and never the format.

| Signed in silence | Now |
|---|---|
| A mark as a field's text, in a table, or on one list of a document | One module knows marks for all of them. `test` counts only under names such as `status`, since many devices have that name |
| A unit at the end of a description, or on a line of JSON before the rows | Both are checked. Prose with a number before the unit is a remark |
| Two stations under one wildcard | A kind keeps to its first topic. Comparing whole topics was tried first, and would refuse one station's `weir/a` and `weir/b`, so a last part that a wildcard chose may differ |
| A daily total that was sent again after its reset, which turned 7 mm into an alert on four nodes | It is skipped once. If it was true, the next total has its rain |
| Totals of 6 mm before and after a reset, at which a gate on 10 mm said `clear` | A gap, as for a total over 200 mm and for a long silence with no period |

That added about 300 lines.

## What it cost

We expected the decoder to shrink, and it grew. With [the periods of rain](periods-of-rain.md), it went from 5,709 lines to about 6,380. The guesses were small, some 250 lines by estimate, and the checks of documents, series and counters are new. What the contract saved is in the sources, which no longer infer losses.

## What was not done

Rows of two stations in one flat list, at different times and with no `series`, still merged. [Later rules](stated-stations.md#shapes-in-place-of-words) catch all but those that look like one station's changing state. Taking any field called `id` for that was rejected, since it often numbers the records.
