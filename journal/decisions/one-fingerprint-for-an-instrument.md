# No key turns an instrument's other names off

## The problem

Three independent tests of 48088cfe had another instrument signed as the gauge: a namesake in another LoRaWAN application, another Modbus register, and a spare logger with the station's name. Each sign of the change was at hand, and something had turned it off or never passed it on.

## The options

None has figures, beyond the tests that it passes or fails.

| Option | Verdict |
|---|---|
| Put the application in the example's `series` | It mends one example, and no copy of it |
| Refuse a fleet's topic that has a wildcard beside `{device}` | It stops the manual's own config, and ChirpStack's, whose EUIs are unique |
| Refuse a row whenever any name changes | A replaced sensor's flood would raise no alert, and nothing could declare a name that outlasts it |
| Doubt both devices once a second has spoken | It is safe even if the namesake speaks first. But one test message from a bench would then cost the true gauge its rain |
| **Sort names by what a change of each can mean** | Chosen |

| What changes | A level | A counter |
|---|---|---|
| The topic or the application, within which the other names are unique | Skipped, unless `station` lists it | Skipped, or begins anew if it is listed |
| A serial number, under the same `series` | Signed in doubt | Skipped |
| A serial number, under a declared `station` or in a TOA5 header | Signed | Begins anew |
| The subscription, or the Modbus host, unit, register or type | Signed, and all that was learned is forgotten | Begins anew |

The owner may vouch that two instruments measure one river, but nobody can vouch that they share a total. So a counter compares every name, whatever is declared.

## Details that were nearly wrong

- One hash of all names would restart a counter whenever a field came or went. Each name is compared with the last in its own place.
- An overlapping download still has the former logger's rows. Only a total that is newer than the counter's last can change its instrument.
- A poll that an earlier gauge left in the intake would have become the base of the new register. The label of each read covers the poll's place.
- Only the counters' registers count, so that a corrected register for the battery costs no step of rain.
