# An independent record of up to 130 nodes

A tester (a model) that had written none of the code recorded what clients sent and got from `d5d6c66b`, and checked that with a checker of its own. It made 21 runs of 4 to 130 real nodes, with up to 1.39 million entries. Nodes were killed, paused, cut off, wiped, damaged and put back, and the roster changed. It left out further runs for faults of its harness, or overloaded cores.

Within the bound, no run lost or forked saved data, or gave a false receipt or a false `clear`. The checker caught f + 1 twins, and all 12 lies that were planted in its records.

Of a list of 230 promises, 78 held, 52 of them only in part. Twelve were broken, six of them only through one stall in catching up, and 140 were not judged. That stall, a stale 404 and an early `waiting` have since been mended. So has [the sleeper](../bugs/bug-paused-sleeper-is-never-shown-the-changes.md) that it left as a lead.

It did not try power cuts, full disks, wrong clocks, liars, retention, firmware, MQTT or TLS.
