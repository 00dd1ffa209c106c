# A5. Over MQTT the state waits for exports and documents

Status: fixed.

## How it showed

At `01c2cc0`, with a round trip of 0.5 s to the broker and 4,000 entries to export, the gate said `unknown` in 10 of 10 answers during a flood.
And a document that was larger than the broker's `max_packet_size` was sent again for ever, 200 times a second, so that no state reached the gate from the flood's first alert on.

## The cause

All messages shared one connection. The state waited behind 256 entries, of which Mosquitto takes 20 at a time, and a packet that is too large ends the connection.

## The fix

The state has a connection of its own, and each new attempt to connect waits 0.5 s. A message is checked against the size that the broker announces.
A document that is too large, or is refused, is left out at the broker with a notice. Entries that are refused are tried again every 30 s. A state that is refused is reported. None of these stops the follower.

## The test

In `cli/mishaps.rs`, `the_state_waits_for_no_export_on_its_way_to_a_distant_broker` and `a_document_that_is_too_large_for_the_broker_holds_up_no_state` are the first cases, and fail with the program of `01c2cc0`.
`a_document_that_is_too_large_for_the_broker_is_given_up_and_the_rest_goes_on` and `a_broker_that_refuses_entries_and_documents_still_gets_the_state` fail with the first form of the fix.

## Attempts to break it

A second reader found three faults in the first form, which had only the second connection and the pause:

- The large document was still tried for ever, which held up every later document of its gauge.
- A broker whose access list refused entries or documents ended the follower, and the state with it.
- The state had the new client id, so an access list that goes by id would have cut off every gate at an upgrade. The state now keeps `tidewatch-follow-PREFIX`, and the rest has `tidewatch-follow-PREFIX.log`. This one is by reading, and has no test.

## What it cost

A second connection, and a second client id that an access list must allow. Until it does, documents and entries wait, and the follower says so. A document that the broker refuses is only in the folder, if there is one.
