# `only` took the rows of another station

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. With `only.Site = "2.1"`, the 0.8 m of site `2.10` was signed, and ended an alert at 4.5 m.

## The cause

`only` shared its comparison with `missing`, where -9999 must equal `-9999.00`. So `"0010"` also matched `10`, and the identifiers `00E1` and `00E2` were both zero.

## The fix

A text in quotes must be the same. A whole number still matches `00044` and `44.0`, but nothing with an exponent.

A number with decimals and no quotes is refused, since TOML has turned `2.10` into 2.1 before the gauge sees it. To compare that as text would have chosen the wrong station in silence.

## What it costs

A declaration that relied on `"0.5"` for `0.50` now matches nothing, which the gauge reports. The changelog has the step.

## What a test of the fix found

`"44"` had matched `00044`, and after the upgrade all its rows were passed over in silence, since the spool remembered that it had once matched. So `"44"` matches with zeros again, and that memory is cleared once. We first let `"0010"` match `010` too, and a further test had another station signed that way.

## The test

`only_takes_no_other_station_whose_name_is_an_equal_number` failed before the change.
