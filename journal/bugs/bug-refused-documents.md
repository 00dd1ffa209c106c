# A document that was refused once was never sent again

An independent test of the clients found it. The file of an unsaved alert met a full disk, and 40 s after there was room it was still missing. The same test read in the code that a broker's refusal of any document was final, which an access list then showed.

## The cause

Both had one try, so that they could hold up no later document. Only the files of saved alerts had a queue.

## The fix

`follow/refused.rs` keeps each subject's newest refused document, and tries it every 5 s. A queue of all would let one that is too large block the rest, or else deliver an alert after its all-clear.
It is not in the bookmark, which would have needed a new format. After a restart an unsaved alert is told again anyway, but a saved one that the broker refused is then only in the folder.

## The tests

`a_document_that_the_disk_refused_is_written_later_…` in `cli/cut_off.rs`, and `a_document_that_the_broker_refused_is_sent_once_it_is_allowed` in `cli/outlets.rs`.

## What a test of this fix found

- Mosquitto hangs up on a client that it keeps refusing. Fourteen refused documents broke the export's connection 57 times in 40 s, and its median delay went from 0.04 s to 1.4 s. One try now stands for a whole rule, and the wait grows to two minutes. A connection of its own would need a new client id in every access list.
- The newest document took the place of an all-clear whose alert had got through, as under [rationing](bug-rationed-all-clear.md). That one is now kept. A first form dropped it once a later document got through, and the finder's script met just that moment.
- An unsaved alert's file was written after its flood's all-clear. Any saved document now ends those tries.

The test in `follow/refused.rs` has the first two. The third was checked by the finder's script alone.
