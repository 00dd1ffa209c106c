# The lists of all gauges took several times the memory of their text

Status: fixed. An independent test of 48088cfe found it.

**How it showed.** With 40,000 gauges, one look at `/v1/gauges` and `/metrics/river` took a node from 103 MB to a peak of 179.

**The cause.** The node first described every gauge, at about 500 bytes each, of which most was a nearly empty tree of values. The metrics then kept a vector of owned labels for each series. The finished text was copied twice.

**The fix.** A survey describes each gauge when its turn comes, the labels of a metric share one text, and the text is copied once. With 20,000 gauges, the list of 2.9 MB adds about 3 MB to the peak, where it added 14.

**The test.** `the_lists_of_all_gauges_take_little_more_memory_than_their_text`.

**The cost.** Different views that are asked for at once no longer share their descriptions. Those who ask for one view still share its text.

**What is left.** With 40,000 gauges the peak is 141 MB in a build for tests, whose own code takes some megabytes more. The node holds 100 MB before the first list, and each gauge's newest readings then add 33 MB for good.
