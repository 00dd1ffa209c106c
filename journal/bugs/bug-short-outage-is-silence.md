# A short outage of the valley raised alerts of silence

An independent test of the gates found it. Three gauges reported every 2 s while two of four nodes were paused for 30 s. Each then had an alert and an all-clear, at a light follower and at a full one.

## The cause

Only a leap of log time of over 60 s counted as an outage, and this rule's limit was 16 s. The minute came from the light follower, which is shown one mark a minute while it catches up, and must write the same documents as any other.

## The fix

Whenever log time skips one of its steps of 5 s, each gauge has its time again, up to a minute. The gate says `unknown` meanwhile.
A light follower with a rule on silence asks for `steps=fine`, and refuses an update that leaves a step out, so no node can feign or hide an outage. These were weighed, and not built:

| Choice | Why not |
|---|---|
| Wait a further minute before any alert | Every true alert would be late |
| Go by the steps that each follower happens to see | One that catches up would miss true silences, and a liar could excuse them |
| Go by the dates in the backlog | It can come after the alert. A sender that blocks in an outage has a hole in its dates too |
| Fine steps for all light followers | Twelve times the marks in each catch-up, for rules that do not need them |
| Start the whole count again at each skip | A valley that rests skips all the time, so a dead gauge would stay `clear` |

For that last reason skips put an alert off by three minutes at most.

The first form failed the comparison of light and full followers in `tests/light.rs`. A light follower makes up a time to date its readings by, and that split a step of 10 s in two. It no longer moves the rules' time.

## What it costs

While the valley rests and no follower asks it at least every 5 s, its log is that of a string of outages. A silence that ends within those three minutes then has no document.
A light follower with such a rule needs nodes of this release, and reads a mark for each 5 s that it has missed.

The same log now gives other documents, so the rules' version is 4. `verify` runs version 3 for documents that name it. That also covers an earlier change to long steps of a clock, which had not raised the version.

## The tests

`after_an_outage_of_any_length_…` and `a_valley_that_rests_or_limps_…` in `crates/rules/tests/cases/silences.rs`. `cli/silences.rs` has real nodes, and a light follower that reads it all afterwards.

## What a test of this fix found

With `--stale-after 60s` and no other gauge, every step was a skip, and each gave the time again. An alert that used to take 43 s took 219 s.
A gauge now has its time again once, and each further skip counts as one step of 5 s. The test is `each_step_of_a_valley_that_is_asked_seldom_…`.
That alert then took 84 s. [The rest is mended in the follower](bug-silence-is-late-at-rest.md).
