# `verify` called a new gauge's true receipt false

Status: mended. An independent test of the readers found it.

A verifier had an old roster, and its link broke each download of the next, of which the nodes had told it. It exited with 1 for the receipt of a gauge that the next roster had added. It should exit with 3.

The files were checked under the old roster before the doubt about that roster was looked at.

While the roster is in doubt, a failure that a later roster could explain now gives `UNVERIFIED` and 3. That is a proof which names a later roster, or an unsaved alert whose signatures no known key has made. Nothing is then printed on standard output. Any other failure still gives 1, also in another file of the same call.

The cost is that a forgery of either kind gets 3 and not 1 until the roster can be fetched.

The test is `a_new_gauges_receipt_is_not_called_false_while_its_roster_cannot_be_fetched`. It does not cover the unsaved alert.
