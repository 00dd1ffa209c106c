# A flood that takes an old one's very place gives `clear`

Status: open. An attack on the gate found it, and [the fix for rain among repeats](bug-new-rain-taken-for-history.md) left it.

The upload is, byte for byte, that of a logger which sends its whole history on a calm day. [An attempt](bug-new-rain-taken-for-history.md#a-second-attempt) to doubt it found no further flood in 5,400 worlds, and left such loggers never `clear` again.

The test is `known_issue_a_flood_that_takes_the_very_place_of_an_old_one_in_a_whole_history_is_unknown`.
