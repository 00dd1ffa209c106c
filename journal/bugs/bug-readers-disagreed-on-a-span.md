# Series, crests, the chart and Python disagreed on a span

An independent test of `48088cfe` found these.

| How it showed | The cause | The fix |
|---|---|---|
| A row of 12 m that its logger had corrected to 1.2 stayed the crest | Only equal values were taken for repeats | The last value of a date counts |
| A sum that lacked a row passed for the whole | Gaps have no dates, and series passed them over | A gap empties the sums of the readings beside it |
| A lake at -209 m had an empty series | Readers judged values by the gauge's default ranges | They leave out only what cannot be true |
| The chart and Python showed values that officers had rejected | Neither read the statements | Both do |
| A past chart was empty under a clock that was five minutes fast | It sought two minutes back, where histories seek 26 hours | It seeks as far |
| From a date until the same was one instant | A bare date is its midnight | That span is the day |
| A live span's CSV began before it, a click on a crest took a neighbour, and rain had no total | The page's own code | It is mended there. The click has no test |

[The decision](../decisions/which-values-count.md) has the options and the costs.
The tests are `series_and_crests_agree_with_the_last_value_of_each_date_and_with_every_gap`, on 400 seeded logs, and Python's `test_every_reader_finds_the_same_figures_in_any_span`, which holds five readers against each other on real nodes. Six expected failures became plain tests.
