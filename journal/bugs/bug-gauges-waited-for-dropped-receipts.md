# A gauge waited for the receipt of a dropped entry

**Found by** two independent tests of `48088cfe`.

## How it showed

The valley was healthy, and the archives were away or had lost one segment.

- A gauge with a new spool, `submit` and Python's `last_number` hung if the sensor's last entry had been dropped.
- A gauge that had died before its last receipt logged 63 more readings, and then none.
- Firmware with a lost spool hung even if it had reported a moment before.

## The cause

`/v1/sensors/ID` had the sealed state, which proves the number, and failed for want of the receipt. Gauges settle their numbers in order, and each only by its receipt. Firmware on an empty spool begins at number 1, whose receipt is always dropped in the end.

## The fix

- With a nonce, a node waits half a second for a dropped receipt, and then answers without it. A gauge that cannot get the entry from any node takes it for a gap, which is the careful reading for a rain counter and for its allowance.
- A gauge that is held up asks f + 1 nodes how far they have dropped its numbers. After five more seconds without a receipt it moves the rows under those numbers to `skipped`, and signs a gap.
- Over CoAP the node answers 5.03 with `archived`. Firmware then asks for its state. If the chain does not prove the reading, it goes once round its nodes, as it does for a wide gap, and signs the reading again if more of them say so than can lie.

[The decision](../decisions/live-work-needs-no-archive.md) has the options.

## The tests

`crates/tidewatch/tests/cli/absent_archives.rs` has real nodes, and `crates/firmware/tests/firmware/archives.rs` has loss and a liar that pleads the archives.

## The cost

A row that is saved can turn up in `skipped`, behind a needless gap, if the archives take over about ten seconds for its receipt. Firmware without its bookmark can log such a reading twice, with the same time and values. A client of `48088cfe` asks again if an archive takes over half a second.
