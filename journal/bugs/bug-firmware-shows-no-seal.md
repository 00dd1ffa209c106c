# Firmware that knew better let the log fork

Status: fixed while the gauge stays on, and asks for a receipt in time.

## How it showed

We had listed it as left over when [other clients became witnesses](bug-clients-seals-were-not-heard.md). Two whole machines of four are put back, and only a radio gauge knows of the reading that they have forgotten. It kept no seal, and CoAP had no way to show one.

## The fix

A node that has restarted challenges every request for a receipt, since its Echo values are new. While it wants a seal, it names its newest round in that challenge. The firmware keeps the last seal that it has verified, and posts it to `/seal` if it is later.
The node checks it as it does over HTTP, and charges the address as much as for a false signature.

| Weighed | Why not |
|---|---|
| Post the seal after any challenge in an outage | It needs no new option, but thousands of radios would send one after each honest blackout |
| Name the round in every answer | An unproved sender could not post anyway, and answers at `/` would grow fourfold |
| Keep the seal in the bookmark | Programs store those 40 bytes in records of a fixed size |

## What it costs

The gauge takes 248 more bytes of RAM, so C programs need the new header with the new library. A liar can draw one datagram of 117 to 244 bytes for each request. Earlier firmware passes over the option.

## The test

`firmware_shows_up_whole_machines_that_were_put_back` runs the library against real nodes.

## What is left

In an outage a radio gauge asks about one node a second, and shows its seal once for each challenge. So one gauge alone can miss the 2 s. One that has restarted, or is in a valley of over 1,024 nodes, has no seal.
