# N5. A stranger with no key kept CoAP gauges out

Status: partly fixed.

## How it showed

The stranger copied old entries from a log of 1.5 million, and posted them to `/r`, within its allowance. Of 100 gauges at other addresses, 5 got a receipt with one hostile address, and none with two. With four, 62 were refused with 5.03.

## The cause

Each such request waited at least 1 s for the disk, in the table of open requests that all addresses share.

## The fix

Requests for receipts that only the disk has have places of their own, so they leave room for new readings. Addresses share 256, may have four each up to 512, and one each up to 1,024.
A gauge that is [known to the node](bug-n31-rogue-behind-a-nat.md) has places of its sensor's, of which one is always free. At first there were only the 512, which 65 addresses could fill for everybody.
A gauge that is new to the node gets such places by its [tag](bug-n31-rogue-behind-a-nat.md#the-fix), which takes its key.

## The test

`requests_for_old_receipts_leave_room_for_other_addresses` and `addresses_that_ask_for_old_receipts_one_after_the_other_leave_room_too`, in `crates/node/tests/api/coap.rs`. Both fail without the limit.
`a_hundred_addresses_leave_room_for_a_gauges_old_receipt` was an expected failure, and `no_number_of_addresses_keeps_a_known_gauge_from_an_old_receipt` has 3,000 addresses. So has `no_number_of_addresses_keeps_a_new_gauge_with_a_tag_from_an_old_receipt`.
In the first reproduction, on real nodes, all 100 gauges now get their receipts beside one, two and four hostile addresses.

## Attempts to break it

The first fix gave each address an equal share of 256 places among those that were there already. Four addresses that came one after the other so took 256, 128, 86 and 42, which is all 512, and no gauge got an old receipt.
The second test fails with that fix. The path `/l` and [the checks of O1](bug-o1-n7-coap-words.md) were added since, and come under the same limits and the allowance.

A second reader (a model) found that a flood at `/l` gets no more answers than one at `/w`. The first test was moved to a shared bench, where each request has its own port. Its 3,000 requests and its assertions are the same, so it is as strict.

A later reader found the test with a hundred addresses unchanged but for its name. By reading, the table of known gauges and their places have at most one entry for each sensor in the roster.

## What it cost

Gauges behind one NAT get at most 256 old receipts at once from a node, and further ones must try another. They meet that limit if hundreds collect an interval's receipts at the same time. Known gauges have more.
Up to 1,536 requests, and two for each sensor, can now wait for the disk beside those that wait for a seal.

## What is left

With about 600 addresses a stranger fills all places but the known and tagged gauges'. A client that sends no tag, and has brought the node no new reading, then gets no old receipt from it.
Its request is byte for byte what a stranger can copy from the log, so no rule can prefer it. `known_issue_a_thousand_addresses_leave_room_for_an_unknown_gauges_old_receipt` shows it.
Older firmware's next new reading goes along with its request, and makes it known, so it waits only for that.
A lying node can hold a sensor's places only if its tags [name no node](bug-n31-rogue-behind-a-nat.md#tags-that-name-their-node).
Addresses take turns at the disk, so a crowd also slows a known gauge's receipts. That was not measured.
