# A node read an archived stretch again for each 1,024 entries

**Found by** an independent test of `48088cfe`, as a lead: `/v1/series` took 29 s or gave 503 for 36,000 entries in one dropped segment, where `history --step` took 1 s.

## The cause

The archives prove a sensor's state only at the ends of segments. So `archived_run` checked the chain through the whole segment, kept the next 1,024 entries, and did the same for the rest. The pages of `/v1/sensors/ID/history` paid this too.

## The fix

The first pass notes the state after each run, and those are proved once the chain arrives at the segment's end. Later calls read from one of them to the next. The node keeps the 64 newest such trails.

To keep all the stretch's entries instead would take up to 40 MB for a request, and would not help the next page.

## The test

`a_long_stretch_in_one_segment_is_read_from_the_archives_about_twice` counts the entries that the archives serve. For 8,250 readings `48088cfe` has them serve 65,528, and the test allows three times as many as there are.

## The cost

A trail has about 100 bytes for each 1,024 entries, and two proofs. An archive still unpacks the sensor's whole block for each run.
