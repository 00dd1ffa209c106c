# N6 and O2. Over CoAP, a node told a sensor's last number before it had caught up

Status: fixed.

## How it showed

A node was back alone on an empty disk, and gave 503 over HTTP. Its 4.01 said "the log has this sensor only up to number 0", of a sensor that was at 70. Every Echo value dies with a restart, so this was the first answer that each returning gauge got.

## The cause

The gate read the log for its challenge without asking whether the node serves.

## The fix

The challenge leaves the number out until the node serves. The simulator's nodes now do the same.

## The test

`a_node_that_has_not_caught_up_says_nothing_of_its_log`, in `crates/node/tests/api/coap.rs`, fails without the fix. Both first reproductions, on real nodes, now get a 4.01 with no payload.

## Attempts to break it

The first fix left the number out at `/` too, where no payload means that nothing is missing. A request that was taken just before the node stopped serving would have been told so.
`a_node_that_stops_serving_does_not_tell_a_request_that_it_took_that_nothing_is_missing` fails with that form.
By reading, every other answer that speaks of the log comes after the entries were handed in, which a node that does not serve refuses with 5.03. It may answer a short form with 4.12, which only asks for the full one.

## What it cost

Nothing.
