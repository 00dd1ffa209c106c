# A second flood that was not saved had no document

An independent test of the gates found it. With `--unsealed`, a flood in an outage had its document, and later its all-clear. In a second outage the river reached 5 m. The gate said `alert (not saved)`, but the newest document stayed the all-clear.

## The cause

The follower kept the date of each subject's last such document, to renew it every half hour, and never forgot it. A new flood within that time passed for a renewal that was not due.

## The fix

The date is forgotten once unsaved readings no longer hold the subject high. That alone would have let a flapping gauge write a file for each flap, since the renewal was also these documents' only ration.
So each subject may now run 256 documents ahead of its renewals, which leaves the long-run rate as it was. Sending them through the outbox would have needed a new format of bookmark.

## The tests

`the_flood_of_each_outage_has_its_document` in `cli/cut_off.rs`, and the ration's test in `follow/unsealed.rs`.
