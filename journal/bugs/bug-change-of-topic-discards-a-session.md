# A change of topic could lose a message, behind a gap

This was a known issue, from [a trial with rumqttd 0.20](../decisions/mqtt-sessions.md#a-topic-that-cannot-be-left).

## The cause

That broker never lets a resumed session leave a topic. The gauge emptied the session and discarded it, and what was published before the new subscription was lost.

## The fix

An earlier topic does harm only if it brings copies of the new one's messages. If no topic can fit both filters, the gauge now keeps the session, notes that in its spool, and ignores what the earlier one brings. Nothing is lost, and there is no gap.

A session named after each topic was reasoned about, and not built. It breaks access lists that go by the client's name. And where the filters overlap, two sessions bring equal tips that cannot be matched, so a loss would become a doubling.

## What it costs

The link still carries the earlier topic's messages.

## What is left

If the filters overlap, the session is still discarded behind a gap.

## Test

`a_session_is_kept_if_the_topic_that_cannot_be_left_shares_no_message_with_the_new_one` failed before. It has a scripted broker, and rumqttd itself was not run again.
