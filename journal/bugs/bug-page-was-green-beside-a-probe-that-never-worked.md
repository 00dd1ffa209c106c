# The page was green beside a station whose probe had never worked

**Found by** an independent reading of the manual of 48088cfe, which stated it as a limit.

**How it showed.** A station that stated no kinds and sent only rain was `on_time`, so the page could say "All clear". The same held if its last level lay behind 512 archived readings.

**Cause.** Such a station has the same log as a rain gauge, and the page gave it the benefit of the doubt.

**Fix.** The page says "Not all clear" while a gauge states no kinds and shows no level. It names the gauge, and the command that settles the matter.

Holding the green back for every gauge that states no kinds was the other option. It would have turned every valley amber that follows the tutorial, and a gauge that has given a level owes one already.

**Tests.** `the_page_is_told_of_a_gauge_that_gives_no_level_unless_its_kinds_are_stated`, and a row of `test_only_a_river_that_is_known_to_be_low_is_green`.

**Cost.** A valley with rain gauges must state their kinds once. `tidewatch gauges` and the metrics still call such a gauge `on_time`.
