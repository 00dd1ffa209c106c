# A node that was cut off denied an epoch's end over CoAP

## Who found it, and how it showed

An independent record of clients' requests found it. It gave 4.04 for the order of a change that was in force.

## The cause

It asked nobody.

## The fix

It first asks a quorum whether its roster is in force, which takes no round. A question about an open epoch so takes a round trip between nodes.

## The test

`a_node_that_is_cut_off_gives_no_old_state_over_coap` failed before the change.
