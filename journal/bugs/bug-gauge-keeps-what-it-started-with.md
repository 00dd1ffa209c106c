# A gauge kept an old period, an old key, and the name of a spool that had moved

## Who found it, and how it showed

An independent test of 48088cfe found it on real nodes. A rain gauge that was restarted after its period was shortened logged 2 of 36 rows. A gauge of a config started again for ever with a key whose file had been replaced. A further tester renamed a gauge as the manual said, and it logged its whole file again on a new spool.

## The cause

The period was read once, from the roster on the gauge's own disk. The key and the declaration were kept from their first reading. A restart made a spool wherever none was.

## The fix

A start asks the nodes for a newer roster, and the spool takes a new period as soon as the gauge hears of it. Each restart reads the key and the declaration. A gauge that has had a spool refuses to make another until its process is restarted.

## What it costs

A start takes one more round trip, or a second if no node answers.

## The test

`a_gauge_judges_its_rain_by_the_newest_rosters_period_from_its_first_row_on` and `a_gauge_reads_its_replaced_key_and_makes_no_second_spool_once_its_own_is_moved`.
