# Two wrong dates kept a drowned gauge `clear`

An independent test of the clients found it. A gauge that reported every 2 s dated two rows a day ahead, and then drowned. It stayed `clear` for 20 minutes.

The steps to those dates counted as two pauses of a day. Under a rule on silence, so did the steps from two dates that were far back.
A pause by dates now runs from the latest credible date to the next, and a reading that is dated ahead shows only its log time. To leave such readings out would have left a clock on local time with no pace at all.

The test is `wrong_dates_lengthen_no_gauges_life`, in `crates/rules/tests/cases/paces.rs`.
