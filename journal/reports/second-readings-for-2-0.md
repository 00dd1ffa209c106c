# Second readings for 2.0

A model that wrote none of them tried the last fixes before 2.0 on real nodes, and read the tests that nobody else had read.
Each trial had four nodes, a debug build and four busy cores, and ran once unless a count is given. No saved reading was lost. The open faults are in bold.

## Rows in doubt

A real gauge read the rows, and a real follower ran the rules. The program was first that of `18ef8910`, and then had each cure in turn.

### What held

A state that first changed with a flood gave `alert` from files of one row in CSV and JSON, from a growing, a followed and a replaced file, from one with a BOM, CRLF and semicolons, from newest-first downloads, from a pipe and from a broker. Each live input had two kills of the gauge. Rules with `below`, a hold or a rise alerted too, and so did `--unsealed` without a quorum. Another station's totals gave no rain.

Six gauges in flood then got 4,692 calm rows of a second station, through 453 kills of a gauge, 12 of a node and 17 of a follower. Half of the gauges packed, and one follower was light. Each row was logged once, in order and between gaps. No state said `clear`, and no all-clear went out.

### What did not

| Input, after calm rows | At first | Once mended |
|---|---|---|
| The owner lists the known states as `station`, as the message advised, and a flood brings a third | `clear` | `unknown` |
| A flood under another `serial_no` | `clear` | `unknown` |
| A flood under another title, dated 30 s back | `clear` | `unknown` |
| Another station's 60 rows of a month ago | 59 imports, and an alert | Skipped, behind a gap |
| A flood under another `serial_no` or title, from a clock that is hours or years behind | `clear` | `unknown` |
| A flood under another `serial_no`, once the earlier ones are declared as `station` | `clear` | `unknown` |
| A new logger with an unset clock, in an export that is sorted by time | `clear` | `unknown`, but for [one case](#the-final-program) |

`0c1f0914` mended the first four, and `12adb62f` and `c06437d1` the next two. The last has the bytes of an old download, so since `708ac265` both have a gap.
`12adb62f` has a price. A download with its newest row first ends in its oldest, so it costs a gap for as long as it holds one skipped row. Five in a row gave `unknown`, where four had given `clear`. Since `708ac265` a download in either order costs that.

### Can the two histories be told apart, and is the default the safer one?

We found no way to tell them apart. `calm, alarm` and `Weir, Ford` differ only in what the words mean, and a jump in the level is just what a flood brings.
The default is safer than skipping, which said `clear` at 4 m. It has these costs, of which the first refuted a line of [the decision](../decisions/doubted-rows.md):

- One low row of another station is the base of a rise, so a steady river alerts. It must be, or an honest rise among doubted rows would not.
- A counter with a flag such as `dry` and `wet` is `unknown` while it rains. Its first `dry` row then has all the rain, so 13.5 mm of drizzle raised an alert that no window's true sum would have.
- A field that changes for good, such as a firmware's version, keeps an alert standing until the owner declares the cure.
- One file with both stations, of which the second has the newer row, makes the field a state for good. The second station's calm rows then end a true alert, with exit code 0.

## Changes of the log's rules

These tried the commits from `763a014d` to `d5de6505`, in builds from just before they landed. Officers changed thresholds and gauges 169 times in five runs, often under a second apart, while levels crossed the thresholds. Five or six followers ran, light and whole. There were 133 kills and pauses of nodes and followers, and ten suspensions.

| Check | Result |
|---|---|
| A state says `clear` though the readings up to its index make a rule on a high level hold | Never |
| It says so though the rule has held for the last 5 s of the state's life | Never |
| Followers that began at index 0 give the same identifiers | Always |
| `officer ack` takes a true alert's identifier | 142 of 142 |
| `verify` exits with 1 for a forged headline | 75 of 75 |
| `verify` exits with 0 for a true document | 566 of 568. One gave 3, and one gave 1 |

The last was an all-clear, and could be had at will. A gauge that the rule does not yet watch logs 5 m and then 1 m. Officers adopt `above = 2` for it, it logs 3 m, and they at once adopt `above = 4`.
The new rule's own all-clear, at the reading of 1 m, is still in its wait, and goes out for the alert at 3 m. So it is dated before its alert, and `verify` does not derive it. Before `f9918dbc` that gave 3, and since then "the alert is false". Since `58a6cd9e` no follower writes it, which the same steps showed.

Three later runs also enrolled new officers between the edits, 19 times in all, with 79 versions of the rules. Each had a different build, with some of the cures up to `cb5607b8`. No gate was falsely `clear`.

- A light follower passed a change of the rules in a build without `3bf0c59a`. With it, none did in such a run, and none of 600 that started just before an enrolment.
- In two of the three, `verify` called a true alert of silence false, and `c08579b8` still did so for those documents. Its threshold had been edited several times. In one run the follower wrote that identifier twice, under two thresholds. Since `0dae2098` no follower writes the second.

## Two changes of the protocol

These were only read. Both move timers or copies of votes, so neither can bear on what is sealed.

- **A far node's hold** (`7241bddf`) ends a round trip and a ticket's spread after the late echo. A lying author can bring it about only by being late enough to risk its dismissal.
- **A shunned node's votes** (`c092aa44`) go by shards that are not yet checked. Liars at home undo the cure with a little junk, and then cost what they did. A liar abroad can bring forward the traffic of a vote's third attempt.

Their first landing changed no file. A trial that was kept in the history had been built on top of them, so a rebase took them for merged. They were landed again.

## The changed tests

These were read, and only the thaw was run.

| Test | As strict? |
|---|---|
| `rivers.rs`, in `4817ad12` | Yes. An update needs a model that has fallen again, and not only two that bracket it. There are three models where there were two |
| `rivers.rs`, for rows in doubt | Yes. The model has the new rule, and the comparison and its bounds are the same |
| The store's `newest.rs` | Now. It had allowed seven pieces for six, which `eac1bdf2` mended in the store. The tests of guessed periods went with the guess. The level deep in the archives passes only since the roster now states that kind, and an unstated one has no test |
| `releases.rs` | Yes. Only the protocols' numbers rose |
| `stations.rs` and `look_alikes.rs` | Yes for wrong values: every deleted expected failure has a passing successor. No for honest loggers: `Mast, ft` and `Precipitation, total, inches` were signed, and now need `remarks`. The test of a long title has another input, and looks only at the first reason |
| `stations.rs`, for rows in doubt | Yes. The inputs and the sure rows are the same, and just the refused rows are now doubted |
| `doubts.rs`, in `0c1f0914` and `c06437d1` | Stricter about `clear`. The case with no gap now needs `only` |
| The thin outage, in `fd24cab3` | Stricter: eight seeds within 12 s, where there was one |
| The starving, late liar, in `29f6ae94` and `176eba43` | Stricter. The old load must now pass on all its seeds |
| The ambush and the long path, in `141e3c20` and `176eba43` | Stricter, after the second commit. One miss is allowed in 31 and in 255 seeds, where two in 2 and one in 31 were |
| The thaw, in `141e3c20` | No. It passed with a miss that `8bd0aed1` forbade. All 511 seeds passed on `fa25e972`, and `c9cb8492` allows none again |
| The far node and the captives, in `697cb947` | No. Two passing tests became expected failures. Both stand again as they were, with the system mended |
| The slow radio, in `0fd7e573` | Not for its one seed, whose ceiling rose from 7 s to 11 s after it had failed. It is the better test of growth, since 32 of 40 seeds must keep 7 s |
| The flood between named sites, in `fd24cab3` and `0fd7e573` | Yes for the first seed. The third showed a new fault, and has its own expected failure. Neither test has a ceiling, so a node may be any way behind |
| Skims, hellos, the throttle and both tests of the coding, in `ea2104df` | Yes. Each does what [the earlier reading](reading-of-the-new-wire.md#the-changed-tests) asked |
| Machines that are put back, in `ea2104df` | Yes for forks, in 18 runs. Three of ten seeds must cross the edge at 0.1 s, where three of three did |
| The officers' forged alert, in `f9918dbc` | Stricter: it must be false, and not only unverified |
| The snapshot's digest, and the setup of the slow follower | Yes. The first rose with its kind, and the second only moved |
| The follower's documents, the lying fronts, and the officer's id in `19c900f7` | Yes. They gained cases, and the last looks up an id that it had guessed |

## The audit's changed checks

These were only read. None bears on saved data, order, forgery or `clear`.

| Check | As strict? |
|---|---|
| A refusal for doubt about the roster, in `doubt.go` | No. In an untimed stage with missing links or a limited backhaul it is now excused at every node, cut off or not |
| The time to refuse a forgery, in `coap.go` | No. It has two round trips more, which the manual does not state |
| Rows in a pipe at a power cut, in `programs/gauges.go` | No. If the gauge has read none since it ended well, they are given again, so that loss is no longer tried. A gauge that has not started cannot know of it |
| An unsaved alert while nodes are hidden, in `gates.go` | It may stand for longer. The check of `clear` is the same |
| A blackout, in `tools.go` | A little looser, since the kills of replaced nodes count toward it |
| A gap's place, in `gauges.go` | Yes, where the log has the values in order |
| Imports in lists, statements among lines, and false evidence | Yes |

## The final program

Another model, which wrote none of these changes, tried the release build of `6d0a5ecf` on four real nodes with real followers. Several valleys shared four cores.

| Trial | Result |
|---|---|
| A flood under a new name, from a clock that is hours or years behind, or outside a declared `station` | `unknown` |
| The same with an unset clock, in an export that is sorted by time | `unknown` |
| The same, if the export also has two or three unread rows of the former logger | **`clear` at 4 m, until the next download.** That was [mended afterwards](../decisions/doubted-rows.md#what-a-second-reader-found), and only its writer reran the trial |
| The cures: `station` with both names, `only`, and `remarks` for a state or a title | `clear` by the second download, and `alert` in a flood |
| `station` or `only`, while the clock stays unset | `unknown`, and `alert` in a flood |
| `station` with only the new name, while the export still has the old one | A gap in each download, so an alert did not end |
| `remarks` for `serial_no`, which the gauge does not advise | No cure: `unknown` |
| A silence whose `above` goes from 2 to 5 to 3, in three timings, with a light and a whole follower | One alert each, an all-clear when the gauge returned, and 12 of 12 documents verified. With the same steps `c08579b8` wrote the identifier twice, and called it false |
| 56 versions of the rules and 17 enrolments in two runs, under kills and pauses | No false `clear`. All 263 true documents verified, online and offline. Online, 88 of 88 forgeries gave 1 |

In that case the gap stood where the skipped row did, so the former logger's last rows followed it. Those were seconds old. Rows that were minutes old gave `unknown`, which was not traced.

These changes of tests were only read.

| Commit | As strict? |
|---|---|
| `c06437d1` and `708ac265` | Stricter about `clear`. Two cases that forbade a gap now demand one, which is the fix's price. Each has a new case in which the cure leaves none |
| `0dae2098` | No for forgeries: offline, a forged figure or headline after an edit now gives 3, where the test demanded 1. Online, or with `--rules`, the tested forgeries still give 1. Stricter for true documents, with a new test and an expected failure that now passes |
| `fb2ba101` | Yes. The wait is in the set-up, before the damage, and a refused request still fails |
| `fe4dce7c` | Stricter. The old test keeps its assertions, and the expected failure is a new demand |
| `59d9ad3f` | Stricter for the paused follower and the suspension, and there are two more planted bugs. No for the old journal's planted bug, which now removes two defences, so nothing shows that the loss of `forget` alone is caught |
| `aceec43e` | Yes. The scenario gains a kill, and keeps its seeds and the count that it demands. It now shows the bug in a second life, and the first has planted bugs of its own |
