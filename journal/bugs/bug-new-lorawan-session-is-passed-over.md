# The flood of a replaced LoRaWAN sensor was passed over without a word

**Found by** an independent test of 48088cfe, on four real nodes.

## How it showed

A sensor was replaced under its device id. Its first uplink had a new session and frame 200, after 5,002. That uplink of 3.9 m was neither signed nor named, and the gate said `clear`.

## The cause

A declared `frame` was read without its session, so no join could show. And a frame below all the last ones counted as a proved repeat, though that is a guess which was made for amounts of rain.

## The fix

A declared frame number gets the session that its row has. A low number in the same session, or with none, is in doubt: its level is signed between gaps, and its rain is kept in `skipped` behind a gap. Frames that an earlier release noted without a session adopt the next one that comes, so that a repeat across the upgrade is still known.

## Test

`a_level_under_a_lower_frame_number_is_signed_and_is_in_doubt_unless_its_session_is_new` and `a_frame_that_was_noted_without_its_session_is_known_when_it_comes_again_with_one`.

## What it costs, and what is left

A frame that is sent again after more than eight others leaves a gap, where it left none.
