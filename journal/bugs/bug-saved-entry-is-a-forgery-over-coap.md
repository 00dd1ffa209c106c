# CoAP called saved entries forgeries

## Who found it, and how it showed

An independent record of clients' requests found it. After a rekeying and a restart, CoAP gave 4.03 for entries that HTTP called saved. Its long runs met that eight times by themselves.

## The cause

A logged number that was not in memory was checked under the present key alone.

## The fix

An entry under an earlier key is compared with the one that holds its number, and gets 5.03 if the disk is too slow for that.

Our first fix took any retired key's word, to spare the disk. An independent test then got 2.04 for a flood under the old key that was in no log.

The cost is a read, and one more check for each key that a gauge has had, and only for a request that has failed under the present one.

## The test

`a_saved_entry_is_no_forgery_once_its_gauge_has_a_new_key` failed before the change.
