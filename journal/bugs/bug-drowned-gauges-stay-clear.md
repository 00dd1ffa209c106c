# Drowned gauges stayed `clear` for 20 minutes

## Who found it, and how it showed

A review of the documented limits ran it on four real nodes. Three gauges reported a rise every 2 s, and fell silent. After 90 s the gate still said `clear`, while `tidewatch gauges` called all three `silent`.

## The cause

With no `silent_after` in the rule and no period in the roster, a low reading stood for 20 minutes. `init` writes no periods, and the example rule for a gate spelled the 20 minutes out, which overrode a period too.
We had argued that a drowned gauge looks like a live one. That is true for one period, and not for 600. A rule on silence had the same fault, and said `clear` for an hour.

## The fix

A rule learns each gauge's pace from the log, in `crates/rules/src/pace.rs`, and the example sets no limit. These were weighed, and only the last was built:

| Choice | Why not |
|---|---|
| Refuse a rule that has neither | Followers that run today would stop at their next start |
| A short default | A gauge that reports every 15 minutes would hardly ever be `clear` |
| The step between dates | A logger that reads every 10 s and uploads every 10 minutes would be in doubt for most of each wait |
| The longest recent pause | One outage of the link, which floods bring, gives the 20 minutes back |
| The median pause | An upload that spans three steps of log time has more short pauses than long ones |
| **The second longest of 16, by dates or log times, plus the least lag** | |

The least lag serves a clock that is behind, or a slow relay. It also keeps the first part of a backlog from passing for the present, which it used to do if it was under 20 minutes old.

## What it costs

A gauge that slows down is `unknown` during its first two long pauses. One that reports in bursts of over 40 s is so between them, until it gets a period or its rule a `silent_after`, and the gate's reason says so.
Each gauge of a rule takes about 150 bytes more. Caches of the rules are read again from the log once.

## What is left

A gauge with only one or two readings still stood for 20 minutes. [That is mended too](bug-drowned-before-its-pace.md).

## The tests

`crates/rules/tests/cases/paces.rs`. Three of its tests failed before. The other two are honest gauges, with batches, lag and jitter, that must never be in doubt.
The model in `rivers.rs` has a fixed limit, so its rules now state those 20 minutes.

## What a test of this fix found

- One reboot passed for a habit. A reading that had waited through it made a long pause in log time, and the next a long one in the dates, so the gauge had "paused twice". The two times are now counted apart.
- Under a rule on silence, a clock that was an hour behind kept a drowned gauge `clear`. That rule counts from log time, and we had added the lag all the same. So had an agreement's all-clear.

Each has a test in `paces.rs` that failed before.
