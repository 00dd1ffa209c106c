# The allocator kept freed blocks, and a test of memory failed by chance

Status: fixed. One run of CI found it, on a commit whose code had passed there before.

**How it showed.** `a_node_needs_no_more_memory_after_many_changes_of_the_whole_station_list` failed, and its figures were not kept. It then passed 67 times of 67, nearly always with 54 MB after 3 changes and 54 MB after 33. With each sync of its first node delayed by 0.3 s, it failed 7 times of 7, with 49 to 55 MB and then 61 to 66.

**The causes.** The node's live blocks came to 5.1 and 6.3 MB, so nothing leaked. Two things added up:

- The test read the peak as soon as the node answered, which it does while it still works through the changes. On a slow disk, the first figure was thus of less work than the second.
- After the first large block is freed, glibc serves such blocks from each thread's own heap, and keeps them. Parsing also leaves gaps between small blocks. Together those were 21 to 26 MB, and how much depended on the order in which threads had run.

**The fix.** Every command has blocks of 1 MB and more go back to the kernel, as only an archive's copier did. A node trims its heap when a roster comes into force.

| 4,000 gauges | Before | After |
|---|--:|--:|
| Freed and kept after 6 changes, in a build for tests | 21 to 26 MB | 7 to 8 MB |
| Idle nodes over 40 changes, in a release build, with only the threshold set | 66 to 92 MB | 51 to 58 MB |

**What failed.** Making the test wait for the last change was not enough. With the lower floor, the peak after 33 changes stood 3 to 9.9 MB above that after 3, against a limit of 10.5. We take that for the rosters that lagging threads still hold, of which 30 changes give more chances than 3. Trimming at the start as well gained 2 MB at most with 40,000 gauges, and was dropped.

**The tests.** `a_node_gives_back_the_memory_in_which_it_has_read_changes_of_the_roster` fails without the fix. The old test keeps its 30 changes and its 10 MB, but reads the peak of a further start, which has no such race. It leaves out the program's own mapped pages, which varied by 8 MB with the kernel's cache. It also holds live blocks to 5 MB, and the peak during the changes to the promised 128 MB. The peaks now differ by 3.4 MB at most, with or without slow syncs.

A second reader found the test weaker in one respect: the peak during the changes is held only to 128 MB.

**The cost.** Release builds of 48088cfe and 66850b8f, which has all other fixes too, ran in turn on a quiet machine of 32 cores, three times each:

| | 48088cfe | 66850b8f |
|---|--:|--:|
| `benchmarks/rates steady`, p99 in s at 130,000 a second | 0.37, 0.38, 0.32 | 0.33, 0.29, 0.23 |
| At 160,000 | 0.62, 0.47, 0.47 | 0.64, 0.34, 0.35 |
| At 200,000, which is about the limit | not all saved, 0.82, 0.90 | 1.9, 0.52, 2.2 and not drained |
| `valley` on 100 nodes, seeds 2 and 3: p99 in s | 0.30 to 0.40 | 0.30 to 0.60 |
| A node's CPU in ms/s | 137 to 153 | 142 to 161 |
| A node's memory in MB | 40 | 43 to 44 |

The ranges of time overlap. The 4 MB more on 100 nodes are not traced. Both programs' drills said that they had missed a limit, and we did not keep which.
