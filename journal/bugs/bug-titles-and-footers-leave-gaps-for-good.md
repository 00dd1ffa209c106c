# A title or a footer left a gap in every download

**Found by** a tester of the gauge's last fixes, on real processes beside 48088cfe.

## How it showed

A rain gauge whose downloads end in `END OF FILE`, or begin with `Mill Weir`, signed a gap in each, so no sum was whole. For levels the same happened for ever once a single download was cut short before its footer. 48088cfe signed none.

## The cause

[Lines without a digit](bug-unreadable-flood-leaves-no-gap.md) had come to count as lost rain, and a loss of rain is not known again as a refused line is. A line was no footer once any file had lacked it.

## The fix

Such a line, or a header, only starts doubt, whose gap stands for any rain. A footer that one download lacks counts again once it has ended the next three, and never if it is missing again before that.

## Tests

`a_title_or_a_footer_of_words_costs_a_rain_gauge_no_gap_after_the_first_download` and `a_footer_that_one_download_lacks_counts_again_and_one_that_two_lack_does_not`.

## What it costs, and what is left

A bad line that ends the first download and nearly all others passes for a footer. A footer with a digit still leaves a rain gauge a gap in each download, as in 48088cfe, until it is in `ignore`.
