# Memory grew with each change of the roster

Status: fixed in nodes, but for what each change brings that is new, and lessened in followers. An independent test of 48088cfe found it.

**How it showed.** The authority turned 4,000 gauges between two periods. Idle nodes held 131 MB after 25 changes, and turned gauges away from the 16th. A follower took 893 MB to catch up.

**The causes.** A roster kept every change's text, which is 1 MB, and every replaced record whole. Each rule over all gauges kept every period of each. And a roster's file was parsed and written whole, which a follower does at each change that it learns of.

**The fix.** Old texts are compressed against earlier ones, replaced settings are kept for runs of gauges, equal histories of periods are shared, and the file is read and written one change at a time. [The decision](../decisions/a-rosters-past.md) has the options.

| 4,000 gauges, in a build for tests | Before | After |
|---|---|---|
| Idle nodes, from the 5th change of the list to the 40th | 131 MB at the 25th, in a release build | 71 to 92 MB throughout |
| A node's peak at a restart | 136 MB after about 30 changes, in a release build | 68 MB after 40 |
| A follower's peak as it catches up over 16 changes | 449 MB | 182 MB |

The follower's figure is still high. We suspect that the allocator keeps what each thread has freed after parsing a change, and have not traced it.

**The tests.** `a_node_needs_no_more_memory_after_many_changes_of_the_whole_station_list`, and `every_record_and_text_of_the_past_comes_back_as_it_was` against a plain model.

**The cost.** Each large change is compressed when it is followed or read. A node that unpacks an old text for a peer rests its uploads for 100 ms. `Roster::sensor_at` returns a `Cow`, and `ChangeText::as_str` is `to_str`.

**The largest roster.** With 40,000 gauges a node peaked at 170 MB, and nothing said so. The manual states 10,000 for 128 MB, at which a node peaked at 93 MB in the same test, and a node's status says when its roster is too large for its limit. The memory itself is not cut.
