# A late copy of a block made a true reading a forgery

**Found by** an independent check of clients' records. A client sent two readings in blocks, with no Request-Tag. A copy of the first one's block 0 arrived between the second one's blocks, and the node refused that reading for good, with 4.03.

## The cause

Such a client's transfers all have one name. The node took any block that differed from its body for the start of a new one, and so joined halves of two readings.

## The fix

A copy has its original's message ID. A transfer now remembers those of its last 128 blocks, with a short hash of each, and a copy that does not fit the present body changes nothing.

| Weighed | Why not |
|---|---|
| Demand a Request-Tag | Clients that work today would be refused |
| Take only rising message IDs | CoAP does not promise them |
| Never say 4.03 of a body in blocks | A wrong key would retry for ever |

It costs up to 512 bytes for each transfer. A block whose first arrival comes after its client has given that body up still looks like a new start. Only a Request-Tag tells those apart.

`a_late_copy_of_a_block_becomes_no_part_of_the_next_body` shows it.
