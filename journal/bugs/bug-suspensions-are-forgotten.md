# Suspensions were forgotten, and rules on silence mishandled them

An independent test of `48088cfe` found each on four real nodes.

| What showed | The cause | The fix |
|---|---|---|
| A second suspension let in the false rows of the first | A rule kept only each gauge's last | It keeps the 64 that a book does |
| A suspension ended an alert of silence for good | The gauge was neither high nor heard, so nothing could fall due | The silence goes on beneath the suspension, also through a lost cache |
| A test reading in a suspension gave an all-clear, and `clear` after `resume` | A rule on silence never asked whether a reading was hidden | A hidden reading only puts the alert off. To ignore it wholly would raise an alert at the end of every long suspension |
| A suspension went on hiding readings by their dates in a new era of log time. We found this by reading | Dates have no era | One that was still running hides none in a later era |

The oracle finds the first three by itself. `a_suspended_silence_counts_toward_an_agreement_again_…` and `a_gauge_that_reports_in_its_suspension_…` pin the finer points. `a_new_era_ends_a_suspension_…` shows the last.

One officer's `resume` can still put a gauge that reads too low back in use. To demand the officer who suspended it would keep a gate shut after every change of shift, and would not help if that officer's key is the stolen one. To demand two would let one key hide a flood until two are found. It has an expected failure.
