# `verify` leaves some documents of 0.1.0 `UNVERIFIED`

Status: open, with the safe answer. `audit/edges/restarts.py` shows it for gauges whose readings had gaps or disorder.

A review proposed to keep that release's rules, about 2,700 lines, for `verify` alone. We did not build that. Those rules counted copies as rain and gave all-clears in floods, and a document is not signed.
So either a follower of 0.1.0 wrote such an all-clear, or a forger has written it today and left the version out. The bytes and the log are the same, and the old rules would call both verified.

The trial had come to accept `UNVERIFIED` for every document after an upgrade. It now demands `verified` for those of 0.1.0 from a single orderly gauge, and for later ones that name their first index and are not hours late.
The rest is `known_issue_each_document_that_the_first_release_wrote_is_verified`.
