# Four kinds of honest input had needless gaps

**Found by** a second tester of the changes to the gauge after 48088cfe, on real nodes and beside the released program.

## How it showed

- A LoRaWAN uplink on port 0 left a gap under both examples, and so did the RG-15's lines `DIP` and `XTBTips`. I wrote those two lines from memory of its manual, and had no device.
- The Hub'Eau example skipped a flow of 32760 or 65530 l/s.
- An unread weekday, wind direction or trend put rows between gaps, and cost an import 18 of its 21 rows.

48088cfe had none of these gaps.

## The cause

Every refused record is followed by doubt, the numbers beside a type's end are failure codes, and a word that changes may be another station's name. All three went further than their reasons.

## The fix

An uplink that is shown to have no payload is passed over, and one whose payload is not read still has its gap. A declaration that calls 32767 or 65535 `genuine` has no codes beside that number. English weekdays, winds and trends name no station. The RG-15's example ignores both lines.

## Test

`a_lorawan_uplink_is_followed_by_doubt_only_if_it_has_a_payload_that_is_not_read`, `a_value_that_truly_reaches_the_end_of_a_type_has_no_codes_beside_that` and `a_weekday_a_wind_or_a_trend_names_no_station`. The RG-15's lines have none.

## What it costs, and what is left

Any other unread word that changes still needs `remarks`.
