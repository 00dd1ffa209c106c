# Two named rows that had run together were signed as one

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A power cut left `time=A,level=1.20,` with no newline, and `time=B,level=4.50` followed. One reading was signed at B with 1.20 as its first level, and the gate said `clear` at 4.5 m.

## The cause

A row may name a kind twice, for two instruments. It may also have two times, since a skipped row is kept behind the time at which it came. Nothing held the two against each other. Tables are guarded by their width, JSON by its syntax, and labelled lines refuse a label that comes twice.

## The fix

The row is set aside if a kind stands on both sides of its second time, or if a cell has a second `=`. A row that is cut just behind a comma and before its time is the same text as one with two instruments, and is still signed so.

## The test

`a_named_row_that_is_cut_anywhere_lends_nothing_to_the_next` failed before the change.
`known_issue_a_named_row_that_is_cut_just_behind_a_comma_lends_nothing_to_the_next` shows what is left.
