# An import under other fields was held to no station

**Found by** earlier tests, and listed as a known issue.

## How it showed

Another station's file entered the history if its level had another column's name.

## The cause

The names of a station are in the decoder's state, which holds for one set of fields.

## The fix

An import takes over the names from all the states that the spool has.

## Tests

`an_import_under_other_fields_is_held_to_the_gauges_station`.

## What it costs, and what is left

A name in another field is still held against nothing, since one export may give a number where another gives a name.
