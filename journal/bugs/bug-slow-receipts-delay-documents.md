# A liar could slow every document

The audit once saw a sum's documents come at one a second among liars. [The first mend](../decisions/light-followers.md#the-same-documents-after-a-crash) left a liar that gives each receipt just before another node would be asked.

## The cause

A follower stayed with any node that answered, and after each slow answer rested for up to 1.6 s, as if its own link were thin. The state for gates never waited.

## The fix

After four slow documents in a row, it asks a random other node. A fixed order would let neighbours that lie hand it on to each other. Changing after each document would cost a far follower a connection for each, and it now costs one in four.
A liar can still slow four documents of a run.

## The test

`a_node_that_gives_each_receipt_just_in_time_does_not_delay_document_after_document` in `cli/lies.rs`.
