# The audit's nodes starved beside other tests

The plan `outages` waited 120 s in vain for health, in a run of `.ci/run` on a machine with a load of 220 to 247 on 32 cores. An independent trace of its record found the cause.

All four nodes answered some requests throughout, but took over 3 s for every status. They were healthy again within 12 s of the load's end, with no restart. The audit runs them under `nice`, so that its own clients are not late. Beside other programs, that only makes them give way.

On three cores with 12 busy loops, such nodes got 3 to 4 s of processor time in 110 s, and the plan reached stage 8 of 18 in 135 s. Without `nice` it passed in that time. That is one run each, and it repeats the starving, not the failure itself.

A run with `-untimed` judges no lateness, so its nodes now have the usual priority. No limit has changed, and timed runs are as they were.
