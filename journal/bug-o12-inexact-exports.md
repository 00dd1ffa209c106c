# O12. JSON and SenML exports are off in the last digits of extreme values

Status: open.

## How it showed

[`values.py`](../outside-check/edges/values.py) at `ad12451`: a level with the value −1 and the exponent −128 was exported as `-9.999999999999997e-129`, where P79 has exports exact.
CSV was exact, and so were all three formats for the 1,500 readings with up to eleven decimal places. A SenML pack with `"bver":99` was also logged, which RFC 8428 forbids.

## The cause

`Measurement::to_f64` scales by a power of ten, which a float holds exactly only up to 10²².

## What is left

No fix has been tried. Parsing the decimal text would round correctly.
