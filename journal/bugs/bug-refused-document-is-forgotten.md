# A document that the broker refused was forgotten at a restart

[Our mend for refused documents](bug-refused-documents.md) had left this. They were tried again only from memory, and the bookmark called them sent.

Each bookmark now has them back at the head of their subject's queue, so a restart sends them like any other. That needs no new format, as we had thought it would.
If an all-clear is owed and a later alert has got through, both go again, so that no all-clear comes last in a flood.
To keep the documents themselves would have written up to 170 kB for each, every 5 s, for as long as a broker refuses it.

The test is `a_document_that_the_broker_refused_is_sent_after_a_restart`, in `cli/outlets.rs`. It still failed after the fix, until it waited for its subscriber to be back at the restarted broker.

An edit of its rule at that restart needed [a further fix](bug-waiting-document-is-reworded.md).
