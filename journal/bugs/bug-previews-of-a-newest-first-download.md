# In an outage, a flood at the top of a download raised no unsaved alert

## Who found it, and how it showed

An independent test of 48088cfe found it on real nodes. With the quorum lost and a backlog waiting, a download of 30 rows with its newest first had the river at 5 m, and `--unsealed` raised nothing.

## The cause

The gauge sent ahead the last 16 rows of its queue, which were that download's oldest.

## The fix

If the last rows have come newest first, twelve places go to the latest dates among the last 8,192 rows. Imports take no place.

## What it costs

A sum of rain over more than 16 rows of one download is still not seen until it is saved, since a node holds no more previews of a gauge. `known_issue_the_previews_of_a_download_of_over_16_rows_lack_some_of_its_rain` shows that.

## The test

`the_newest_rows_of_a_backlog_are_those_with_the_latest_dates_if_they_came_newest_first`.
