# G32. Radio gauges on slow links miss the 3 s

Status: open.

## How it showed

Behind 250 to 350 ms and 20% loss each way, 400 simulated gauges had a p99 of 6.1 s. The test's 100 gauges have 7.7 s in their first 10 s. Nothing is lost.

## The cause

One exchange in three fails at that loss, and each failure costs an answer's wait of 0.74 s. One exchange in a hundred fails four or five times. A new node needs one more exchange, for its challenge.

## What was tried

Nothing. Only requests and receipts that are sent several times over, without waiting, could meet 3 s there. That would break the limit of 1,200 bytes a reading.

## The test

`known_issue_readings_are_saved_within_3_s_over_a_slow_and_lossy_link`, in `crates/drill/src/sim/tests/radio.rs`, is an expected failure.

## Attempts to break it

There is no fix to break.

## What it cost

Nothing was changed.
