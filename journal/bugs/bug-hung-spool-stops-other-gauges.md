# One gauge's hung disk stopped the other gauges of its process

Found by an independent test of the gauges, which also read that 32 hung spools would take all threads.

**How it showed.** Writes to one spool hung while its gauge read a named pipe. Another gauge's level of 4.5 m, with a sound spool, was not saved in 45 s, and nothing was said.

**The causes.** A pipe's or port's bytes were written to the intake on the runtime's worker, which 256 gauges share. So were the first looks at an input's path. All other work for the disk shared 32 threads, and a hung job kept its thread for good.

**The fix.** All of that now goes through `blocking`. It lets 32 jobs run at once as before, but a job that has taken a second gives up its turn, and while there is such a job, each new one gets a thread that ends with it.
The intake's rewind was moved out of the part of the loop that a stop cancels: left running on another thread, it could have overwritten the last read.

**What was weighed.** A thread for each gauge is simplest, and costs 4,000 threads when all report at once. A worker for each gauge mends only the first cause.
The first form simply let the runtime have more threads. It starts one whenever the last has not quite gone idle, and the test of 200 gauges caught it with over 50.

**What it costs.** Each read of a pipe or port changes threads twice more. When many disks hang at once, the others wait a second for each 32 of them, once.

**Test.** `gauges_whose_disk_hangs_stop_no_other` hangs 40 spools beside a sound one, which got no receipt before the fix.
