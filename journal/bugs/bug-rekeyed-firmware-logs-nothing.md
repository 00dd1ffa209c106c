# Firmware that got a new key while readings waited logged nothing more

Found by an independent test of the gauges.

**How it showed.** The C example had two readings waiting, and was started with its new key. Every node refused it, it blamed them for bad answers, and all later readings waited behind those two.

**The cause.** The spool holds signed entries, and the gauge sent them as they were stored. `tidewatch gauge` stores rows and signs them as it sends them, so it never had this fault.

**The fix.** At its start, and when a node rejects its entries, the gauge signs the oldest waiting payload again. If the signature differs from the stored one, it signs each entry again as it sends it, until the oldest is one of the present key.
The payload stays the same, so no number gets a second reading, and a reading that the old key had logged is still found saved.

**What was weighed.** Signing every inherited entry again needs no check, but would cost each restart with a backlog a signature for every send. Rewriting the spool needs a call that the `Spool` trait does not have.
Waiting for a rejection alone would send forged-looking entries first, which a crowded node holds against their address.

**A wrong start.** The first form kept the number at which the key changed. That made the gauge 8 bytes larger than the 5,912 that C programs reserve, and so did a single flag. An entry's length is now one byte, which makes the room.

**What it costs.** One signature at a start with readings waiting, and one for each rejection.

**Test.** "The run under a new key" in `crates/firmware-c/check`, on real nodes. Before the fix it settled only the reading that was logged already.
