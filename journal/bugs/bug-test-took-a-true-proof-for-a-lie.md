# A test took a true proof of freshness for a lie

Status: the test is mended. It failed once in CI, at a load of about 200.

**How it showed.** `liars_cannot_stand_in_for_nodes_that_vote_in_time_and_get_seals_late` saw its follower turn fresh again, 4.3 s after the test began.

**The cause,** by reading and from that time. Its correct nodes get seals at half speed, so a nonce that is given after k rounds is proved k rounds later. Up to ten rounds, that is a true proof within the follower's 2 s. The test counted those first rounds by the follower's first stale view, which a busy machine can bring before they are over.

**The fix.** It also waits until the world has sealed more than ten rounds. On an idle machine that takes 2.2 s, and the view cannot go stale in under 2, so the test demands what it did.
