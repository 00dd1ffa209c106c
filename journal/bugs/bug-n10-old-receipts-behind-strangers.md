# N10. Strangers' reads held up gauges' old receipts and last numbers

Status: fixed.

## How it showed

With a log of 520,000 entries, 100 addresses each asked four times for a sensor's readings. An old receipt then took 4.85 s, in place of under 10 ms. With 400 addresses it was refused as `overloaded`.

## The cause

Scans for old receipts waited in one queue with all other reads of the disk, in which each address may have four.

## The fix

The scanner has a thread of its own. That first fix left `/v1/sensors/ID` in the queue, though a gauge asks it for its last number as it starts: that took 5.9 s with 100 addresses, and 24 s with 400.
It is now answered from memory or by the scanner, like an old receipt.

## The test

`a_gauges_old_receipt_waits_for_no_strangers_read` and `a_gauges_last_number_waits_for_no_strangers_read`, in `crates/node/tests/api/hung_reads.rs`, keep the other threads for the disk taken.
Each gets a 503 without its half of the fix. In the first reproduction, with 400 addresses, both now come within 10 ms.

## Attempts to break it

Strangers can use the scanner too, by copying entries from all over the log. Addresses take turns there, so the wait grows with their number and not with what each asks.
With 64 old entries asked for from each of 100, 400 and 1,500 addresses, a gauge's old receipt took 0.2, 0.6 and 1.3 s on a busy machine. Many thousands of addresses would take it past 3 s, and those can also [have it closed](bug-c3-newcomers-closed.md).

A second reader (a model) asked a restarted node 1,000 times, 32 at once, for the last numbers of eight sensors that were on the disk and two that had none. All were right, and the slowest took 68 ms.

## What it cost

One thread. A last number that is only on the disk now costs a scan of its span, and not a search for one entry.
