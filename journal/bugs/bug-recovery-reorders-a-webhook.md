# A receiver that recovered at the wrong moment got documents out of order

A test of [the outlets' fix](../decisions/outlets-wait-for-themselves.md) found it, before any release. A receiver answered 500 for 25 s at a time, and then to six posts in ten. Of 94 documents, two waited for the next flood, and an alert could arrive after its own all-clear. `48088cfe` kept the order, but let one bad body block all others.

## The cause

The only test of whether the receiver worked was to post a later document. If it had just recovered, that one was taken first.

## The fix

The test is [a repeat of the last document that was taken](../decisions/outlets-wait-for-themselves.md#a-witness). A later document passes only one that fails beside it.

A body that always fails costs the receiver four repeats, and its gauge's next alert eight further errors. At a receiver that fails on repeats too, that alert waits for eight minutes, and not 15 s. The fault stays open where no repeat can tell, and is in the known issues.

## The tests

`whenever_a_receiver_that_has_worked_before_recovers_it_gets_every_document_in_order` tries a recovery after each of 100 posts. `a_body_that_always_fails_is_passed_in_order_even_if_the_receiver_fails_on_repeats` and `bodies_that_all_fail_for_an_hour_cost_the_receiver_few_repeats` hold the other side.
