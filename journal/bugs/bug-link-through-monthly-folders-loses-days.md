# A link to daily files in monthly folders lost whole days

**Found by** an independent test of 48088cfe, on four real nodes.

## How it showed

A gauge was down from 30 December to 2 January. The two files between its link's targets, with a crest of 4.5 m, were never logged, and nothing was said.

## The cause

`passed` looked only at the first part in which the two paths differ, and so listed no file in either month's folder.

## The fix

It walks down both paths part by part, and keeps the names that differ only in their dates and lie between the two. What stands before a date must be the same, since it may be a logger's number. A bare month or day counts only under a year's folder.

## Test

`a_link_that_has_gone_through_folders_of_months_and_years_loses_no_day_and_takes_no_other_loggers`, with six layouts and two other loggers beside the gauge's own.

## What it costs, and what is left

A name that has a day and no year, such as `2026-12/weir-31.csv`, is still not found, since its number may be a logger's.
