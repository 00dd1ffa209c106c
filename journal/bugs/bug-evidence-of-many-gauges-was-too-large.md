# `evidence` could not prove one minute of 4,000 gauges

An independent test of `48088cfe` found it. For 120,000 readings the command worked for 96 to 134 s, took 1.2 GB, and then refused its own file as over 256 MiB.

Each gauge had up to 128 proofs of time of its own, at about 6 kB each. But such a proof holds for every entry before it, whoever wrote that. So over 16 gauges share one proof for each log time, 2,048 at most, which the first history carries. The format is the same.
The same case then took 9 s and 105 MB, and gave a file of 37 MB, in one run of a development build on three cores.
A crest then has no proof of its own, so in a span of over three hours its bounds can be wider than 10 s.

The test is `many_gauges_share_their_proofs_of_time_and_each_reading_keeps_its_bounds`.
