# An approval was signed after the quorum had gone, and took effect days later

An independent test of `48088cfe` stopped two of four nodes while `officer approve` waited for its "yes". The command signed, failed, and left the approval with a live node. When the quorum returned ten days later, the approval was logged under the log time from before the outage, and changed a threshold.

The command proved a quorum only before its question, which can stand for hours. It now proves one again after the answer, and checks the approval against the statements as they then are. The test is `nothing_is_signed_if_the_quorum_goes_while_an_officer_reads_a_proposal`. It costs one more read of the statements, and nothing with `--yes`.

A quorum that goes in the moment between that proof and the saving still leaves the statement waiting. A book has only the earliest time at which a statement can have been saved, and a node cannot take back what it has proposed. That case keeps its expected failure.
