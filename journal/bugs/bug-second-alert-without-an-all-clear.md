# An agreement can have two alerts with no all-clear between

Status: open. A review of loosened tests found that `rivers.rs` has excused this since [the fix for second floods](bug-a9-second-flood-has-no-alert.md).

An agreement lapses while some of its gauges are in doubt, and then holds again. Either the flood went on unseen, or it ended and another came. The log is the same. An all-clear would be false in the first, and silence would miss the second.

We tried leaving the second alert out. The story of a second flood among silent gauges then had no document, so we took it out.

The strict check is back as `known_issue_an_agreements_alerts_and_all_clears_take_turns`. The two passing comparisons hold its ceilings, which are 33 and 29 such alerts in 96 rivers.
