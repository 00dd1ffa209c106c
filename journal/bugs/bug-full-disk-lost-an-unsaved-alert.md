# A full disk and a restart lost a webhook's unsaved alert

It was a known issue of `48088cfe`. A document that the disk refuses waits in memory, and the bookmark offers it again after a restart. An unsaved alert is in no bookmark, so it was lost unless a node still held its reading.

The follower takes 1 MiB at its first start, and writes such alerts over pages of that file. A ballast file that is deleted when the disk is full would be simpler, but the export or another program would take the room first.

A bookmark that the disk has refused can offer an old all-clear again, which then arrives behind the rescued alert. So that alert is posted once more if the follower finds the flood again. If it does not, the all-clear is still the last word.

It holds about 256 alerts. It does not help on a file system that copies on write, or if the disk is full at the first start. The tests are `an_unsaved_alert_outlasts_a_full_disk_and_a_restart`, in which a file in the folder's place stands for the full disk, and a seeded model of the reserve.
