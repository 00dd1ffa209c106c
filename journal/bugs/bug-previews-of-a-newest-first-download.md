# In an outage, a flood at the top of a download raised no unsaved alert

## Who found it, and how it showed

An independent test of 48088cfe found it on real nodes. With the quorum lost and a backlog waiting, a download of 30 rows with its newest first had the river at 5 m, and `--unsealed` raised nothing.

## The cause

The gauge sent ahead the last 16 rows of its queue, which were that download's oldest.

## The fix

If the last rows have come newest first, twelve places go to the latest dates among the last 8,192 rows. Imports take no place.

## What it costs

A sum of rain over more than 16 rows of one download was still not seen until it was saved, since a node holds no more previews of a gauge.

A later fix packs the previews of rows that come together. Nodes and followers already took packs, so only the gauge changed, and it signs no more than before. To have nodes hold more previews would cost them memory and signatures in just an outage. To pack all rows would sign a steady gauge's last pack anew for each row, and its versions would push the older packs out.
The limit moves to what 16 entries hold, which is 691 rows at most, and fewer for rows of many values. A long download is read from the spool up to about a dozen times, which we did not time. The tests are `the_previews_of_a_download_have_all_its_rain_or_hundreds_of_its_newest_rows` and `the_rain_of_a_long_download_raises_an_unsaved_alert`.

## The test

`the_newest_rows_of_a_backlog_are_those_with_the_latest_dates_if_they_came_newest_first`.
