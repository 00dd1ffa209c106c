# A word on a topic of rain left no gap

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. `ERR`, `unavailable` or `null` on `weir/rain` was skipped with no gap, where -9999 gives one.

## The cause

Each message is a new input, and a lone word at an input's start passes for a header. A header is no loss.

## The fix

If the topic names the kind, a lone word is a failed value, as it is under declared columns.

## What a test of the fix found

Several words still left no gap. Any message on such a topic now does, if all of it is set aside.

## The test

`a_word_on_a_topic_of_rain_is_lost_rain_and_no_header` failed before the change.
