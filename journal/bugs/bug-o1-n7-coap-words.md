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

A second reader (a model) found that this charge fell on honest gauges, which since [K4's fix](bug-k4-covered-readings.md) ask for an old receipt for each reading of an interval. A thousand of them at one address waited up to 81 s, where 70 is the limit.
An entry whose own receipt is wanted needs no such check, since it is compared with that receipt, and checked if it differs. It is now left out, and the longest wait is 66 s.
`an_old_entry_that_is_compared_with_its_receipt_is_not_checked_or_charged_for_it` holds that.

The second reader also flooded a node from one proved address for 3 s with each of seven kinds of request, at `/e`, `/w` and `/l`. With the saved second, it got 320 single forgeries checked, or 263 requests of twelve, or 16,000 receipts.
The rest were refused, and no kind took over 0.55 s of CPU a second. Whoever holds a truly signed rival of a logged number can have it checked 4,000 times a second at `/w`, as before the fix.

A third reader only read the change for entries that are compared with their receipts, and found no path on which a forgery gets 2.04.

## What it cost

One signature's check for each old entry that is sent again, unless its own receipt is wanted. One address can send 1,000 of those a second, and not 4,000.
