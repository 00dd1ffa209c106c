# A counter that came under two listed topics logged no rain

**Found by** a second tester of the changes to the gauge after 48088cfe, on real nodes and beside the released program.

## How it showed

One device's totals came by turns under two topics, both listed in `station`. 48088cfe logged 50 mm, and the new program nothing.

## The cause

The topic had become a part of the counter's fingerprint, so it began anew at every row.

## The fix

A listed topic is left out of the fingerprint if the row has a `series`. Without one, the topic may be all that tells two loggers apart.

## Test

`a_counter_goes_on_under_the_listed_topics_of_one_series`.

## What it costs, and what is left

A spare logger with the same series and no serial number, under a topic that the owner lists, goes on from the other's total. It always did under the same topic.
