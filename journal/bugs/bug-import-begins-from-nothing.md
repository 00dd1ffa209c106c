# An import knew nothing of its gauge's station, counter or present

## Who found it, and how it showed

An independent test of 48088cfe found it on real nodes. With `--import`, another station's file was signed with exit code 0. A card that filled an outage gave 97 mm where 49 fell. A row of that very second, at 3.9 m, became an import, which the live gauge then passed over with the gate at `clear`.

## The cause

An import began from an empty decoder and marked every row, so that it could not disturb the live input. It thereby lost all that the live input knew.

## The fix

It begins from the saved decoder without its counters, and still changes nothing of it. The spool tells it the times that live counters have stepped over, and each kind's last live date. It leaves that rain out, and sends later rows of the last 26 hours the live way, with their losses.

To refuse those rows was the other choice. But a gauge whose radio is down would then never log them, and the card is its only word of the flood.

The same mistake went the other way twice. An imported amount filled a hole that the rules still had, so no gap was signed. And `submit --import` of rain passed for a live step, which cost a counter its next one. Both look only at live rain.

## What it costs

An outage's rain stays one step, and the card cannot spread it over its hours. An import under a declaration with other fields has no station to be held to.

## The test

`an_import_of_another_stations_file_is_refused`, `an_import_adds_no_rain_that_a_live_counter_has_stepped_over_or_will`, `a_flood_at_the_end_of_an_import_that_reaches_the_present_raises_its_alert` and `imported_rain_fills_no_hole_between_live_amounts`.
