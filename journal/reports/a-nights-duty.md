# A night's duty

A reader that had built none of it did a night's duty by hand, and then tried to break the newest features. The duty's commands came from the manual, though the reader had by then seen the source of the lists and the subscription.
The program was a development build of `8071b985`, on three shared cores of a full machine, so no time here is a measurement. Each trial ran once.

## The duty

The list had 7 nodes, a holder, 2 officers and 200 devices. It was saved with a byte order mark, CRLF, semicolons, decimal commas, a note of two lines and names such as `=SUM(A1);@x`. A script sent each device's uplink to Mosquitto every 20 s, in the form of The Things Stack.
**Setting up took 20 commands:** the manual's 19, and one for the second officer, without whom no rule can be logged. Copying files and writing the gateway's config and the broker's are not counted.

| Step | What `mbpoll` read for the gate | For the ford |
|---|---|---|
| Two officers log the rules | clear | clear |
| Two nodes are killed | clear | clear |
| A faulty gauge at the ford says 4 m | clear | alert |
| An officer suspends it | clear | unknown |
| A third node is paused for about a minute, and the gauge process is killed | unknown | unknown |
| That node goes on, and the river rises to 2.86 m | clear | unknown |
| The follower is killed | no answer | no answer |
| It is started, and two officers lower the threshold from 3.0 to 2.7 m | **alert** | unknown |
| The alert is acknowledged, and the follower is killed and started again | alert | unknown |
| The river falls, the gauge is resumed, the nodes return, and the gauge process and the broker restart | clear | clear |

Chromium showed the alert, its acknowledgement and the gate's movement, and a second node's page had the acknowledgement too. Markup in names, headlines and notes stayed text. The shift's CSV and six gauges' CSVs had a `'` before every formula.
With every node stopped, `verify --offline` passed the evidence with its nine statements, all four documents, a statement's receipt and one from the page. It refused a document whose instruction was edited.

| Where the night went wrong | Now |
|---|---|
| `officer suspend 17` suspended the gauge whose id is 17, with only a warning that another has that name | It is refused, as in `history`, `evidence` and `tail`. `+17` is always the id. `/v1/series` still takes the id, and heads its column with that gauge's name |
| The manual did not say where a listed officer's key is, and the error was only `officer.key: No such file` | Both say so |
| It did not say that officers need the roster, that rules take two officers, or where the gauges' ids are | It does |
| Without a quorum, `officer note` said nothing in the 40 s that it was given | The manual says that it waits for a minute |
| The runbook led neither to acknowledging nor to suspending | It links to both |

## The subscription

Each row compares every level and time that the broker had acknowledged with the verified history. From the second row on, a proxy refused MQTT 5, so the gauge spoke 3.1.1, the spools were on a tmpfs, and each device sent every 3 s.

| Trouble | Sent | Missing | Doubled |
|---|--:|--:|--:|
| The duty | 4,400 | 0 | 0 |
| Eight kills of the gauge process, and two restarts of the broker | 2,200 | 0 | 0 |
| The disk is full for about 18 s, with a kill in that time | 1,800 | 0 | 0 |
| The broker is killed | 800 | 0 | 0 |

The change to 3.1.1 left one gap for each gauge, as the manual says, and nothing else left any. A killed broker can still lose its queue unseen, which this run did not meet. No network's own server was run, and no test yet runs a fleet on 3.1.1.

## Station lists

These three were found by reading and then tried, and each has a test.

| List | Before | Now |
|---|---|---|
| A column `Level offset (m)` or `level.unit` | Passed over with a warning, so levels were signed with the declaration's offset and unit | Refused |
| A quotation mark that a later row's closes | The rows between vanished | Refused, unless that later mark ends its cell, which is sound CSV |
| The header `#;name` or `name;` | Read with commas, so a gauge was called `1;weir` | Read with semicolons |

## What no program can tell apart

39 made-up inputs went through dry runs of a build from a few commits earlier, with the same rules. The six scripts for faults that were found from outside pass there too, with their controls.

**The main arguments stand.** Equal amounts with no number, a field that changes as time goes on, and a unit that is spelt out in another language showed nothing to go by. Nor does `Pegel 4711 oben` differ in shape from `96 rows`, or `Stage 2026 ft` from an altitude, which the manual now says.
An old frame under the present session looked like a refutation, but a device that never joins restarts its counter within one session.

**These had the fact in them, and are mended:**

| Input | It gave | The fact |
|---|---|---|
| Stations `12.209.0` and `12.212.0`, or `54-001-1` and `54-002-1`, in a title or a field | One merged series | Those are no dates, times or amounts |
| `# Stage 15min ft` | 5 ft as 5 m | `15min` has its own unit |
| Frame 901, and then frame 40 of another session | 30 mm lost, behind a gap | The session |
| A steady level whose frame number stays at 1, with no rain declared | One of six hourly rows, with no word | Four periods never passed, since there was none. An hour now stands for them |
| Downloads with the newest row first, whose state goes from `calm` to `alarm` | No row with `alarm`, ever | The same download has `calm` below. The next one's rows are signed |

**The rule on unread fields costs honest loggers more than its entry says.** It names a state that first changes exactly between two files as a rare price. In a file of one row every change is such, and a pressure that reads 1013, 1013 and 1012 stops the gauge.
So did a weekday, a day of the year, a document's `count` or request id, a whole number that first changed as the clock was set back, and an `ALARM` row in the minute of the row before it. Each has the very shape of two stations, so the refusal stays: it is loud, and keeps the rows.
But it can begin with the flood, no dry run of calm files shows it, and a gate says `clear` until the gauge's limit has passed. The manual now warns of it, and it has an expected failure.

A Diver's export with a `FILENAME` line was refused too, as "a text of 41 bytes". The message now has the line's first word, and the example lists it.

## The changed tests

| Test | As strict as before? |
|---|---|
| `api/river.rs`, `page_answers.rs`, `test_page.py` and `liar.rs` | Yes. They check the new fields too, or only make room for them |
| `light_followers.rs`, floods in the archives | Nearly. It no longer wants `fresh:` behind the alert, and still checks which floods each follower has |
| `look_alikes.rs` | Stricter on wrong units. Two honest inputs that had to be signed must now be refused until `remarks` lists them |
| `following.rs`, a counter's files | Its checks are the same, but its honest files now need `remarks` |
| `mixed-series.toml`, and the three expected failures that now pass | Stricter |
| `periods.rs` | Stricter on saved state, since it restarts the decoder at each line |
| The fullest state | Its limit rose from 2,304 to 3,072 bytes with the product's |
| The fleet's | They are new. Only one helper's visibility changed in an older test |
