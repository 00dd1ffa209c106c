# What does a node keep when a restore is begun again?

[A second offer deleted the vote](../bugs/bug-restore-steps-out-of-order.md) that a sealed restore needed. A node cannot know whether its vote was sealed.

| Option | Verdict |
|---|---|
| Refuse an offer once the node has voted | A try that cannot get its quorum could not be repeated |
| Append the log's end at the vote | An earlier release did, and the folder was then useless for another try |
| Keep every vote, and take up whichever the roster has | The valley could start under an earlier try while a later one is sealed too, whose roster then voids all its receipts |
| Keep the last vote beside the new nonce | Chosen. Only a vote for another try replaces it |
| Let `propose` take an unstarted restore out of the roster by itself | It would remove the one record of a sealed restore. It names step 7 instead |

Two more cases came from walking through the orders by hand:

- A node that had voted for a later try, and was started under the earlier one's roster, dropped its vote. It now refuses any roster that has neither its restore nor a later one.
- A node that had saved a restore without ever getting its log called each further try a fork. A saved change that the log has not reached now gives way to a later restore, since no vote of that node rests on it.

To let a node vote again under other holders' signatures was turned down. Two closings of one date could then both be sealed, and neither would outrank the other.
