# A radio gauge draws its copies

## The problem

With a `receipt_interval`, a gauge hands each reading to as many further nodes as may lie, and has room for 15. It took the next 15 of its list. From 49 nodes on, 16 may lie, and liars who held those places kept readings out of the log for a whole interval: 64 times of 64 in the scripted world. On a link of 1,200 bytes a second nine liars were enough. A round there has four copies, and each new reading began again at the head of the list.

## The options

| Option | Outcome |
|---|---|
| A copy for every node that may lie | Certain, but 333 copies and 43 kB a reading among 1,000 nodes |
| Move on through the list with each reading | Foreseeable, and a reading that met only liars waits for later ones |
| 15 neighbours from a random start | 16 liars in a row of 49 still win about one draw in 25 |
| **One node at random for each of the gauge's 16 places** | Chosen. The odds are the product of the liars' shares of the places, however they are spread |

The gauge keeps a node's state at its place in the list modulo 16, so this draw needs no more memory. The lots are a hash of the signed entry, which needs no source of randomness, and which nobody without the key can foresee.

With 16 liars in a list of 49, the worst spread wins one draw in 7 million, by calculation. No reading of 60 was held in four spreads. In a list of 20 they win one in 8. A list of up to 16 is dealt as before.

The draw does nothing for thin links. There an errand that newer readings have ended is now carried on from its last node, in the next errand's second round. The first round keeps its nodes, since fresh ones more often meet only liars and dead nodes. Fifteen liars in a row then lose their hold within five readings.

This added 43 lines of source.
