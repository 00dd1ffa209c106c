# A rule over 4,000 gauges missed rain, or added it twice

An independent test of `48088cfe` found that such a rule took corrected rain for copies, summed a file that was sent again, and missed an unsaved cloudburst. Each gauge had a share of one budget: 65 readings, one window, and 16 unsaved readings.

Each gauge [now has a memory of its own](../decisions/one-memory-for-each-gauge.md), which costs about 18 kB for a window where it was 12. An overlap that was longer than the memory also pushed out its own next rows, and was summed twice in a rule of any size. All that is pushed out now counts as forgotten.

The tests are `a_rule_over_4000_gauges_answers_as_a_rule_over_one`, `days_of_steady_rain_that_are_all_sent_again_raise_no_alert` and `a_digest_gives_the_figure_that_all_its_readings_would_…`.
