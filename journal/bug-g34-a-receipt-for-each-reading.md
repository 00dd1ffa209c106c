# G34. A receipt for each reading costs an interval's saving, and can stall on very slow disks

Status: open.

## How it showed

Both came in with [K4's fix](bug-k4-covered-readings.md), which has the measurements. Neither loses a reading.

**If every node takes over about 1.4 s for old receipts, the gauge settles none of them.** A node itself gives up after 1.5 s. The readings are logged, and stay in the spool. With an interval, `01c2cc0` needed no old receipts.
`known_issue_nodes_that_all_take_their_whole_wait_for_old_receipts_settle_an_interval` shows it.

**The aim of 250 bytes a reading with an interval cannot be met.** A path of twelve hashes alone has 384. `radio-minute` keeps its limit, and fails it.
`known_issue_with_receipts_now_and_then_a_reading_takes_fewer_bytes`, in the simulator's tests, shows it. It would take a log that seals a hash of each sensor's own entries.

## The cause

Only its own receipt settles a reading. So each one costs a path, and with an interval most receipts come from the nodes' disks.

## What was tried

The gauge gives a node that has acknowledged twice the time, which mended the stall for disks that take up to 1.3 s. K4's fix was kept, since the bug before it lost readings.
