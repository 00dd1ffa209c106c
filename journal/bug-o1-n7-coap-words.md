# O1 and N7. Over CoAP, a dropped reading or a forgery was said to be in the log

Status: fixed.

## How it showed

A short form holds six bits of its number. With the log at 70, the true short form of reading 105 was taken for an old number, dropped, and answered 2.04: "its number is in the log" at `/e`, and "nothing is missing" at `/`.
Honest gauges got 146 to 303 such answers in each of three outages of 30 s. Number 70 with a signature of zeros got 2.04 too, where 4.03 is promised. No receipt was false.

## The cause

The node checked the signatures of new entries only. One whose number was logged was checked only if its receipt was made.

## The fix

Every entry whose number is logged is checked, unless the log's memory holds those very bytes. A forgery gets 4.03 and a wrong guess 4.12, at every path and in any place of a request.
The check comes after the entries are handed in, so that none can be logged in between and escape both. The simulator's nodes pick the same entries, and compare them with their log.

## The test

`a_forgery_of_a_logged_number_is_refused_at_every_path_and_in_any_place` and `a_short_form_that_is_mistaken_for_an_old_number_is_not_called_logged`, in `crates/node/tests/api/coap.rs`. Both fail without the check.
Both first reproductions, on real nodes, now get the right codes. A truly signed rival of a logged number still gets 2.04.

## Attempts to break it

The first fix checked only requests with a short form, so the forgery in full form still passed.
Checks also give strangers a new way to cost a node time, since a true old entry is not charged as a forgery. An address could have had 4,000 signatures checked a second, where forgeries get it about 1,000.
So such an entry now counts as four. `copies_of_old_entries_get_an_address_no_more_signatures_checked_than_forgeries` fails without that.

## What it cost

One signature's check for each old entry that is sent again. One address can send 1,000 of those a second, and not 4,000.
