# A site that came back waited for its first nodes while the log stood still

Status: fixed for a short history. An independent test of 7c0900c6 found it. 48088cfe did not have it.

**How it showed.** Of 61 real nodes, a site of 20 came back 4,096 entries behind, just as another went down. Its first four nodes shared 200 kbit/s, and the quorum did not need them. Nothing was saved for 14 to 16 s, where 48088cfe took 2.8 s.

**The cause.** A crowd that starts [waits for its own site](../decisions/catching-up-at-home.md#sites-of-a-hundred) even for a short history, and its waves leave 4 s apart. The first four nodes are three waves.

**The fix.** The long waves are there to keep the backhaul free for the live log. Once the valley's log has not grown for 2 s, they leave half a second apart. The same test then took 4.2 s, against 15.5 and 15.9 s without the fix, on a machine with a load of 120 to 150. That is one run.

**The cost.** If a large site is needed, or the valley is at rest, and its first node takes seconds to fetch the history, each of its nodes fetches a copy, as in 48088cfe. That was not measured.

**What is left.** A history of over 8,192 entries keeps the long waves, since a copy for each node would take longer still.

**The test.** `a_crowd_waits_long_for_a_short_history_only_while_the_log_goes_on_without_it`.
