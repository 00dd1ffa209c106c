# CoAP gave a sensor's state before its seal was synced

**Found by** an independent check of clients' records, in reading the code.

A receipt waits until its seal is on the node's disk. `/s` did not, if the log already held the entries, which is usual under a `receipt_interval`. Firmware frees its readings on that state, so a power cut could leave it with a seal that no node remembered.

## The cause and the fix

The wait was put where receipts are looked up, and this path looks up none. Now `/s` takes the state, waits until the sensor's last entry in it is synced, and sends that very state. If 1.5 s pass first, it says that the entries are waiting.
To wait for the whole log would cost a sync for each request in a busy valley. To take the state after the wait would let later entries slip into it.

It costs up to one sync, which the next round's votes usually make anyway. `a_sensors_state_is_not_given_until_its_seal_is_synced` shows it.
