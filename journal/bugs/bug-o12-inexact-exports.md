# O12. JSON and SenML exports are off in the last digits of extreme values

Status: fixed.

## How it showed

`values.py` at `ad12451`: a level with the value −1 and the exponent −128 was exported as `-9.999999999999997e-129`, where P79 has exports exact.
CSV was exact, and so were all three formats for the 1,500 readings with up to eleven decimal places. A SenML pack with `"bver":99` was also logged, which RFC 8428 forbids.

## The cause

`Measurement::to_f64` scales by a power of ten, which a float holds exactly only up to 10²².

## The fix

It now parses the decimal text, which rounds once. `a_measurement_is_the_nearest_float_at_every_exponent` tries three values at all 256 exponents. At `71b611a`, `values.py` found every value exact.

A SenML pack with a version above 10 is now refused and kept, but for the 26 of RFC 9100, which only adds units. `bad_input_says_what_is_wrong` has the case.

A time past the year 9999 was exported in CSV and JSON as `9999-12-31T23:59:59.999Z`. It is now given as its milliseconds since 1970, in the same string. `a_time_past_the_year_9999_is_exported_as_its_milliseconds` has the cases.
A CAP document keeps the last date that its schema allows, so no document changes.

## Attempts to break it

A second reader (a model) read the mend of the rounding, and ran nothing. Every `i32` with every `i8` exponent is within a float's normal range, so the parse cannot fail or give an infinity, and the rules do not use it.

A third reader searched for what reads an exported `time`. The Python package does not, and the outside check accepts the digits. CAP's dates are held to the year 9999 before they are written.

A later reader exported 50,000 random readings, with any value and exponent, and with times around the end of 9999 and up to 2⁶⁴. Python's exact fractions and its calendar agreed with every value in JSON, CSV and SenML, and with every time in text, JSON and CSV.

## What it cost

A program that reads `time` can meet a string of digits there, from a gauge whose clock is some 8,000 years ahead.
