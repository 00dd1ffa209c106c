# One day's correction changed the next day's first row

A second reading of [the fix for bare dates](bug-readers-disagreed-on-a-span.md) found it, on real nodes. A logger wrote 2 m at one midnight and 5 m at the next. From the first date until the same, `history` gave a crest of 5 m, and `officer correct --reject` rejected both rows. `48088cfe` took only the first.

The day ended at the next midnight, which suits a table, whose end does not count. But the ends of a history and of a correction do count. So the day ends in its last millisecond, and only `history --step` goes on to midnight, as a node's series does. It costs nothing.

The test is `a_whole_day_has_the_next_midnights_rain_in_a_table_and_not_its_level_in_a_history`.
