# The scripted nodes gave no consistency proofs

Status: mended. The fault was the test's.

A loop of the tests failed `the_end_of_the_log_covers_the_seals_that_liars_keep_to_themselves`, which then failed in 21 runs of 24.

A reader had just begun to tie a sensor's state to its nonce's proof, by asking for a consistency proof if their seals differ. Real nodes serve that. The scripted nodes of `blinding.rs` took the path for that of the stream, and sent pages without end. So the test passed only if both seals happened to be the same.

They now serve true consistency proofs, and so do the liars among them. No assertion or limit has changed. The test passed in 48 runs of 48, and the others of its file in 24 of 24.
