# Alerts after a restore took the identifiers of lost ones

Status: fixed, but for a restore's own last rounds. An independent test of 7c0900c6 found it.

**How it showed.** A restore from an archive lost 40 alerts' readings. Then 40 other gauges flooded. A receiver that drops repeats, as the manual tells it to, missed 15 and 18 of them, and earlier alerts' files were written over.

**The cause.** An identifier was made of the network, the index and the rule, and a restore gives lost indices out again.

**The fix.** An identifier also names the date of the last restore before its index, which no two tries share. `officer ack` and the page take only an identifier that fits the present log.

**Other options.** Another hash in the network's place would have kept the form, but a receiver that picks its valley by that part would have dropped every alert. Naming the gauge would have changed all valleys' identifiers, and a gauge's own new flood could still take the index of its lost one.

**The cost.** In a valley that 48088cfe has restored, identifiers change at the upgrade. An all-clear then does not refer to an alert from before it.

**What is left.** Readings that a restore orders anew from unsealed rounds lie before it, and get no ending.

**The test.** `an_alert_at_the_index_of_one_that_a_restore_has_lost_has_another_identifier`.
