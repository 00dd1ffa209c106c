# Firmware follows changes of the roster

## The problem

After a change of nodes, no receipt verified on a microcontroller until someone gave it the new keys, so its spool filled. A client follows a change by applying its text, which is up to 2 MiB of TOML.

## The options

Only the last was built. The others were reasoned about.

| Option | Against it |
|---|---|
| Believe the old nodes' closing seal alone | Whoever collects a quorum of retired keys could lead a sleeper into a valley of their own, for good |
| Follow the authority's orders alone, and fetch only the last keys | It halves the pairings, but takes an order that was signed and then dropped, perhaps because its keys were stolen |
| Fetch all the keys at each change of nodes | 96 kB among 1,000 nodes, for one new key |
| Check both order and closing, from the fields that the roster's hash covers, and fetch only new keys | It needs flash for two sets of keys |

The gauge keeps 40 bytes beside the nodes' keys. It keeps only the hash of the authority, and sums the signers' keys as they pass. It need not keep the roster's hash, since the next one covers that, and is signed.
Nothing is written to flash before both signatures hold. So a liar can wear the flash only while a true change is pending, and once for each turn that it gets.

The walk runs beside the gauge's other requests. To pause those would save pairings, but would let any liar hold readings back by sending one false receipt.

## What it costs

| One change among 1,000 nodes, with three holders and a short log | Bytes on the link, both ways, with headers |
|---|--:|
| No new node | 1,122 |
| One | 1,354 |
| 100 | 11,812 |

These are from `what_a_change_costs_the_link_grows_only_with_the_keys_that_are_new`. A change takes four pairings.
Together with [the sealed chain](one-proof-for-many-readings.md), the code for a Cortex-M4 grew from 121,894 to 137,998 bytes, and a gauge from 4,904 to 5,912 bytes on a 64-bit host. The chain's share of that RAM is about 310 bytes.
The deepest stack is 29.6 kB by the disassembly. Nothing was run on a microcontroller.

## What is left

- The C example, whose first address was dead, checked 11 receipts in vain on real nodes before it had followed two changes. On a microcontroller those may take a minute.
- Changes of gauges are followed one by one too, so a sleeper that has missed a thousand needs 4,000 pairings.
- The roster has no CoAP addresses, so a gauge whose whole list has gone needs a visit.
- Until a gauge has followed a change, a quorum of the retired keys can forge its receipts, as [they can any client's](../../SECURITY.md).
