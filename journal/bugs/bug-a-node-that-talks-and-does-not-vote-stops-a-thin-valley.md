# A node that talked and cast no votes stopped a valley behind a thin backhaul

Status: fixed. An independent test of 48088cfe found it.

**How it showed.** Three of ten real nodes stood behind 300 kbit/s. When the syncs of one other node hung, nothing more was saved in the 100 s that were watched. Killing that node let the log go on after 10 s.

**The cause.** The valley slows down for f or fewer nodes only if others are absent, and a node was absent only while it sent no datagram at all. So the near nodes went on filling the link with their repeats.
A deaf node, one that is catching up and a liar that withholds its votes did the same, and a new epoch forgot every absence.

**The fix.** Absence goes by votes, in `peers/absences`, and the next epoch inherits it. [The decision](../decisions/who-the-quorum-needs.md) has the design and the numbers.

**The tests.** `sim --swarm --thin`, of which CI runs 100 seeds, and `the_first_thin_backhauls_stop_no_log_whatever_makes_other_nodes_useless`. The old rule fails in seeds 3 and 9 of those ten.

**The cost.** Once a quorum has been stuck for 3 s, one node that is held up can throttle the valley for 30 s, even if that is a liar.
