# A new instrument's total was counted from the old one's

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A rain gauge was replaced, so its `topic` changed, and 837 mm were signed. The same came of a new `address`, `section` or `rows`.

## The cause

The hash that tells one declaration's state from another's had none of those.

## The fix

The counters keep two hashes of their own, of that place and of the subscription, and begin anew behind a gap if either changes. To add them to the first hash would have made every gauge forget its header and its total at the upgrade. The message's own topic would not do, since some brokers make that differ for each message.

## The test

`a_counter_begins_anew_with_another_instrument` failed before the change.
