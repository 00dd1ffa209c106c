# A new flood passed for a copy of an old one, and a calm reading for an alert

Both were known issues of `48088cfe`, and in both a program lacked a gauge's older readings.

**The flood.** A clock that was set back dated a high level within an old flood. Calm levels had pushed that flood out of the rule's memory, so it might have been a copy, and gave only `unknown`. High levels have a memory of their own, which takes up to 2 kB. A flood of more than several hundred readings is still forgotten from its start. The test is `a_new_high_level_within_an_old_flood_has_its_alert_and_a_copy_has_none`.

**The acknowledgement.** Under a rise or a sum, `officer ack` took any reading's identifier, since one reading shows no figure. It runs the rule over the gauge's history up to that reading. It still takes a reading that was logged over a minute from its date, or whose history cannot be read. The test is `the_identifier_of_a_calm_reading_is_not_taken_for_an_alert_of_a_rise`.
