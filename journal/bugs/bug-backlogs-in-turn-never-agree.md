# Gauges whose backlogs were logged in turn never agreed

An independent test of `48088cfe` had three gauges stand at 5 m together during an outage. No rule with `agree` raised anything. A flood that moved downstream in an outage had an all-clear in its middle.

A rule counted the gauges that were high at one index, and each backlog had risen and fallen before the next began. It now also remembers the dates of each gauge's last 16 floods since an all-clear, and counts those that overlap a high reading. A waiting all-clear is dropped if the gauges turn out to have agreed before its date.

The tests are in `crates/rules/tests/cases/agreements.rs`. A gauge that is high now still agrees with another's old flood, since either's dates may be wrong. That false alert has an expected failure. An all-clear that has gone out before the next backlog is logged is followed by a new alert.
