# The shift on the page

How does a page that holds no key, and whose rules may read the log many times, show which alerts came and went and who answered them?

## The problem

A trial as a duty officer found a flood within 2 s, and could then do nothing. The page did not say when an alert began or who had seen it, and gave no past value, table or receipt. Four clicks of eight opened another gauge, since the list moved.

## Where past alerts come from

These were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Read the last day again at each first look | A day of 4,000 gauges takes over an hour at half a core. Under edited rules it finds alerts that no gate had |
| Note each change of a rule's answer | It misses a flood that came and went while the node was down, or between two surveys |
| **Keep each document that any run gives, once, and pair them** | It begins at the first look, and says so |

A run that begins in a flood raises it late, so such a beginning is shown as "by" its time. A condition counts only from its approval or its edit.
We first let an alert last until its all-clear. A gauge that was acknowledged, suspended and then high again would have shown as acknowledged. A further flood is now an alert of its own.
Each statement first had a button for its receipt. That proved only the last sheet of 92 bytes, so it went.

A quote before a cell's first sign is not enough for a note. A spreadsheet that expects semicolons begins a cell after each `;` and each end of a line, whatever the quotes say, so those get one too.

## The page's memory

`benchmarks/page.py` ran a level and a rise over an hour of 4,000 gauges at 2 s, with the default limit. The node's peak was 133 MB, since the rules counted their blocks, and not the code or the gaps between blocks. They now give way by the kernel's figure, and the peak is 125 MB. Windows now also grow by doubling, to leave fewer gaps. That came in the same build, so its own gain is not known.
The rise did not fit before or after, in builds whose code alone held up to 40 MB, and the page said so. With a limit of 200 it took 167 MB. One gauge there stays in doubt, so the rule reads back again beside its full window.
We guessed that a run over half a window was what doubled the memory, and had such a run take the whole window at once. The peak and the fault were the same, so that went.

## A test that timed out

The test with 400 rules failed again at a load of 150 on 32 cores. Its thread needed 16 s of processor time to take the rules over the newest 16,000 entries. It rests for as long as each turn has lasted, so a third of a core makes that 96 s, against the test's 90. For all that time a real page would have said that its rules were behind.
Where over four rules watch the average gauge, they now begin nearer the end in proportion. Resting only for the processor time would have saved a third, and taken more from a node that is overloaded.
