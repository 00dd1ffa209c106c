# What should a node do when a revocation list is stale, forged or missing?

## The problem

A review against RFC 5280 found three quiet failures. A list that had expired in 2020 let a client in. A list under the wrong key was logged as "in use", and that CA's clients got a bare 401. So did the clients of a CA with no list.

## Options for an expired list

| Option | Verdict |
|---|---|
| Let clients in, and warn | Whoever was revoked since then reads on, and the operator set a list in order to prevent that |
| Refuse to start | A reader's credential would then take a voter down, and all nodes share one list. A blackout after its expiry would stop the valley |
| **Refuse that CA's clients, and run on** | Chosen. Gauges need no login to hand in readings, and gates go to `unknown`, which is their safe side |

That default hurts if it comes unannounced, so the log, the status and an alert tell of it first. Two weeks' notice, as for certificates, would ring all the time for the usual list of 7 days. The notice is the last quarter of the list's life, and two weeks at most.

The TLS library's own switch for expiry was not enough. We have it check only the list of a client's own issuer, so that an intermediate needs no list from its root. A root's expired list would then still have let in all below an intermediate that it might have revoked. So the node walks the chain, and the file of CAs above it.

## A wrong key, and no list

A list in the name of a listed CA is checked when the file is loaded, and a bad one makes the file unusable, as any other damage does. An intermediate's key is first seen with a client, so its list is judged then, and the node keeps the last such refusal for its status.
A CA with no list cannot be refused at loading, since a root that signs only intermediates has been allowed to have none. It gets a warning.

## A node that lacks its peers' CA

Such a node could not show a sleeper the changes of the roster that it had missed.

| Option | Verdict |
|---|---|
| Refuse to start unless the node trusts its own certificate | It stops voters at an upgrade, and misses a node that has no TLS itself, which is the case in the test |
| Send the changes over UDP | The sleeper knows none of the senders' keys |
| **Try again with no check of the certificate, and no login** | Chosen. The changes are open to anyone and prove themselves, so an impostor learns and gains nothing |

Only that one errand does so. What peers say of their logs guides a skip, and still needs the CA.

## Tests and size

`revocations` has four new tests, and `old_rosters::nodes_that_lack_a_private_ca_show_a_sleeper_the_changes` was an expected failure. Against the last release, the tests of an expired list and of a wrong key fail. 390 lines of source came and 106 went, with unit tests.
