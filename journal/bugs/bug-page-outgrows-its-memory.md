# With 4,000 gauges the page showed `unknown` for an alert

An independent test of [our limit on the page's memory](bug-memory-beside-the-limit.md) found it. With the example's rules and the default limit, a rise of 0.9 m in 15 minutes was not shown.

## The cause

A rule with a window keeps about 38 kB for a gauge that reports every 10 s, which makes 150 MB. The limit leaves about a third of that, and the page then gave up reading back.

## The fix

Rules that outgrow their room begin anew with 15, then 5, then 2 buckets to a window in place of 60, and remember as many fewer readings. The bucket at a window's start counts against `clear` and not toward an alert, so a rough rule says either only if the true one does.
These were weighed, and not built:

| Choice | Why not |
|---|---|
| A higher default | A node is promised to fit in 128 MB |
| Packing or sharing the buckets | We reckoned about 40 MB for each rule even so |
| True windows only for gauges that may be high | In a flood those are all, and a calm valley would never be green |
| Windows on the disk | Tens of megabytes a second, beside the journal |

## What it costs

With level and rain from 4,000 gauges, and a windowed rule on each, the page shows the rise and names no fault. That node held 124 MiB in a test build, against 121 before, and 46 with no page open.
The page can be `unknown` for up to one bucket longer than a gate. Followers and their documents do not change.

## The tests

`cli/page_memory.rs`, and `rough_rules_are_clear_only_when_the_true_ones_are_…` in `crates/rules/tests/rivers.rs`.
