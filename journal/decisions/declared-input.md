# The input is declared

**Partly replaced by [stated-meanings](stated-meanings.md).**

## The problem

Sixteen formats of real loggers and agencies were given to `c020446c` as their owners would. None was read as it came with exit code 0. The obvious ways round its refusals
signed false values without a word: feet and centimetres as metres, a rain counter as new rain, -9999 as a level, and `202001010000` as a day in the year 8371.
Those failures were reduced to 28 small inputs of 14 kinds. It got none right, refused 12, and got 16 wrong, 12 of those with exit code 0.

The gauge could be told only the order of its columns. For the rest it had lists of English words by which to tell a header from a logger's message, and each bug had made them longer.

## The options

Only the last was built. The others were reasoned about.

| Option | Against it |
|---|---|
| Guess better | Nothing in `212.4` says that it is a total, or in `03/11` which is the month |
| Leave it to `sed` and `jq` in a pipe | That is how most of the false values came about. A counter's last total must also commit with its reading, which no filter can do |
| A driver for each make | Campbell's columns are whatever its owner's program says, so a declaration is needed anyway |
| One declaration, and six thin readers that only find a row's cells | More code than the old reader |

Times, units, codes, ranges and counters are decided once for all formats, in `decode/row.rs`. The decoder does no I/O, and its state is at most 1 KiB, which commits with its rows.

Smaller choices:

- **A unit in a header is checked, and never obeyed.** `Pressure[cm]` is centimetres of water and air together, and `in` may be a word. So `Stage (ft)` is refused with the key to add. Two of the 28 inputs need a key for that reason alone.
- **Failure codes are refused before the conversion.** -9999 mm is within a level's range afterwards.
- **An unknown column or JSON name is refused** unless the owner has listed those that count. It may be the unit or the station.
- **A dry run uses the real sources** and the spool's own test for repeats. A second reader would have been simpler, but would differ just on half-written lines and overlapping rows.
- **An SDI-12 row waits for all the values that were announced,** since a lost reply would move the rest to other places.

## The result

All 28 are right on four real nodes, 12 of them with a declaration. So are 54 further inputs in `crates/tidewatch/tests/inputs`, which are model-written after the real formats, with made-up values.
Whole public files were tried too: Solinst exports from `cgq-qgc/HydroSensorReader`, and a Diver's and a Campbell logger's from `jpshanno/ingestr`.

The new reader costs a backlog nothing, since the valley is the limit. In three alternating runs on four cores with four nodes, 100,000 rows were saved in 19.3, 19.3 and 27.3 s by `c020446c`, and now in 19.5 s each time.
A dry run takes 0.01 to 0.03 s for one row, 5.7 to 6.3 s for a million, and 1.9 s for a JSON document of 11 MB. That document is held whole, in about 300 MB.

## What we got wrong

| Guess | What showed it | Now |
|---|---|---|
| A CSV reader is cheap to make for each line | A million rows took 20.4 to 20.5 s of processor time in a test build, since each reader builds its own automaton | One for each separator: 2.6 to 3.4 s, in three alternating runs |
| `skip_lines` can be trusted | By reading: a rotated file or a rejoined pipe has no banner, so its first rows went without a word | A dated row ends the skipping |
| A line above a header has at most one number | `Offset: 0,000000 cm`, and dozens of such lines in a Diver's file | Settings are passed over too |
| All rows of a file are equally wide | Older Campbell loggers mix their tables in one file | `only` on the first cell comes before the width |
| `only` can compare bytes | A spreadsheet's no-break space silently dropped a series' rows | All blanks are alike |
| A broken JSON document can be tried again from each line | Half a million nested lines were not done after 25 s | It is one record as far as its fault |
| A header is as wide as its rows, and a line that begins with `[` is JSON | `Stage (ft),Flag` over rows with no flag, and units as `[UTC],[cm]`, were named, but their rows were signed as metres | Both state their unit |
| A row without values is always a fault | One that held only declared codes gave exit code 1 | It is none once codes are declared |

## What is left

A declaration can be wrong, and then so is the log: nothing checks a unit that the input states only in a title, or not at all. An `only` with a slip of the pen matches no row, which only the dry run says.
Behind its fault or its 16 MiB, a JSON document is read line by line, so each line is named, and one that is a whole row is signed.
A value that is set aside leaves no gap in the log, so a gate does not learn that a sum of rain lacks it.

## A second pair of eyes

A model that had written none of it tried to make the gauge lose, change or double a row.

| Found | Now |
|---|---|
| `value,unit` over `1,ft` was signed as 1 m, and so were `"unit":"ft"` and `"stage_ft"` in JSON | Refused |
| The section `Weir` took the rows of `Weir-2` and `Weir Upper` | The whole name must fit |
| With `%d/%m/%Y` and `%m/%d/%Y`, the first decided what `03/11` meant | Patterns that disagree set the row aside |
| `# Date, Stage` under the header `Date,Stage (ft)` replaced it, and with it the unit | A comment replaces no true header |
| Under `# Date,Stage,Flow`, a later `# Date,Flow,Batt` left the old columns in force | Its rows are set aside |

For the unit we weighed a key that names its field, and a list of names such as `Unit` and `Einheit`. The first protects only those who have noticed the field, and the second is never whole.
So a field is known by its text. The price is that of ownership: a lone `mm` beside a level and some rain that is not read is taken for the level's, which is then refused with its reason.
A capital counts only straight behind its value, since `C`, `F` and `V` are also grades and radio channels.

Three cases are left. A JSON array of units that changes from row to row passes if any is the expected one. Of two JSON members with one time for their name, the last is read.
A wider header in a comment among rows is taken for a remark, so its rows are refused, except those whose further cells are all empty.

The spool held. 24 gauges on four nodes, a third each begun by 0.1.0, by `a5c118f0` and by this version, took 3,180 rows each through 12 kills and 12 stops, half of them with no valley.
With one fault at a time (a page or a head rotten in both files, a file removed, or `parity` and `settled` rotten) each row was logged once. With a fault at every stop, five spools signed a gap for two pages:
nothing reads a waiting page until the valley is back, so faults add up.

On Mosquitto at 250 messages a second, 108 changes of topic with stops or kills lost nothing and doubled 8 messages without times, and 48 plain restarts doubled none.
That fits the stated limit for copies that wait behind a backlog, though we did not trace them.
