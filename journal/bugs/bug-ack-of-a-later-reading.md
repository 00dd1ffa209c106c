# `officer ack` took the identifier of a later reading of the same flood

It was a known issue of `48088cfe`. The command checked only that the reading could have raised the alert, and in a flood most can.

It now runs each version of the rule over the 2,048 entries before that reading, and refuses if an earlier alert still stood there. `the_identifier_of_a_later_high_reading_is_not_taken_for_an_alerts` was its expected failure.

A follower that began in the middle of a flood has such an identifier rightly, and its document's file is still taken. A slip that names a calm reading under a rise or a sum is still taken, since their windows can be longer than what is read.
