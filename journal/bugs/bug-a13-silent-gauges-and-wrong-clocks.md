# A13. A gate hears `clear` while a flood silences its gauges, or a clock is wrong

Status: [redesigned](../decisions/rules-on-log-time.md). What follows is true of the old rules, whose expected failures went with them. [The manual](../../docs/rules.md#what-no-follower-can-tell-apart) has the limits that remain.

A follower whose clock is behind no longer believes a dead gauge, and a gate that runs with `--challenge` believes no old state. For a gauge that falls silent no fix is possible, nor for a dead one whose own clock was ahead, while seals bear no time.

## How it showed

[An earlier review](../decisions/gate-state.md#what-is-left) admitted these, and [the promise](../../docs/alerts.md#the-promise-and-what-it-assumes) names them as assumptions.

- A flood takes a gauge away while its last reading is low. The gate says `clear` for `silent_after`, which is 20 minutes by default.
- A follower whose clock is an hour behind takes a gauge that died an hour ago for alive. So may one that starts an hour after the death of a gauge whose clock was an hour ahead.
- A gate on another machine whose clock is behind believes an old state that is sent again.

## The cause

The log cannot show that a gauge has stopped, and it holds no time but the gauges' own. The follower had no clock to go by but its own.

## The fix

Every node, old ones too, already dates its HTTP answers. The follower keeps the `Date` of each witness's answer to a challenge, and takes the latest time that more of them have reached than could be liars.
A reading then ages by that clock as well as by the follower's, with the minute's grace that gauges have.

Nodes have never needed right clocks, so a view is not called stale when they differ. A reading that the follower sees come into the log is current by its own clock, and from then on only a *growth* of the difference counts.
So nodes that are ahead cost the wait for a gauge's next reading after a start, and nothing else. A follower whose clock is set back while it runs is covered too.

That first fix let liars side by turns with one correct node that is ahead: they gave the right time until a reading was in the log, and then that node's, and so held a gate at `unknown`.
But a pause makes *every* correct node's lead grow. So if a node shows a lead, and the witnesses' answers to a *later* challenge do not bear it out, the excess is that node's own error, and is taken off from then on (`client/src/leads.rs`).
A node with a right clock never gets an error of more than the `Date`'s coarseness and delay, since the later answers include those of more correct nodes than there are liars. An error shrinks when the node's lead falls below it.
The rules are unchanged, and the difference still only adds to a reading's age. So no header gives a `clear` that the follower's own clock would not.

That still let liars hide a pause of the follower's machine, if they had sided with that node from the start and stopped as the pause came, since the lag then did not grow.
So a reading that the follower sees come into the log now also ages by a *steady clock* (`client/src/steady.rs`). That is the monotonic clock, plus what it has lost. Each witness's clock serves as a stopwatch, whatever time it shows,
and when more of them have run ahead than could be liars, the steady clock follows. It never goes back. A stopwatch that is behind it is set anew, and so is one that jumps ahead when the next answers of a quorum do not bear that out. So liars can use one jump of a correct clock only as it happens.
The readings of a catch-up age by it too, from when they are read, and those that a bookmark remembers from the follower's start. At first they did not, and liars could hide a pause for them.
The date of an answer that a later one has overtaken is dropped, since it may be from before a pause, and made the other nodes' leads look like errors.

The `Date` is not signed, so an attacker on the link could still hide a wrong clock. A follower's nonce now begins with a mark that asks the node to sign its time with its answer, and a date counts only once the answer's signature holds.
The attacker cannot take the mark out, since the nonce is signed, and a node that knows the mark never signs such a nonce without its time. An older node answers as before, and its header is used, so the attack lasts until the nodes are upgraded.

A gate on another machine can now challenge its follower. With `--challenge` it publishes a nonce under the secret's MAC, and believes only a state that names it, for no longer than that state's life from the moment when it asked.
The follower needs the option too. It answers a challenge only while that is dated within 5 s of its own clock, so a stranger can make its states no longer.

## The test

`a_follower_whose_clock_is_behind_believes_no_dead_gauge` in `field/tests/rules.rs` was the expected failure. It has the same log and assertion, and one line more, which gives the rules the nodes' time:
with nothing but the log they cannot pass it. `nodes_whose_clocks_are_ahead_cost_only_the_wait_for_the_next_reading` is for honest users, and for a clock that is set back.
`a_follower_whose_clock_is_behind_the_nodes_believes_a_gauge_only_once_it_has_seen_it_report` in `cli/gates.rs` has real nodes, with one and then all of them dated ahead.
`a_gate_that_challenges_believes_no_old_state_though_its_clock_is_behind` has a real broker, which is restarted once. It dates an old `clear` as a slow clock would see it, and sends that in a flood.
A further reader (a model) found the former expected failure weaker by itself, since it is handed the lag that the follower must find out. The test with real nodes covers that step.

`a_liar_who_has_always_sided_with_a_clock_that_is_ahead_hides_no_pause` in `cli/gates.rs` has a real follower and real headers, and fails without the steady clock. The test of that name in `steady.rs` has the leads of the former expected failure,
which asked the same of the lag. `an_answer_from_before_a_pause_that_was_overtaken_hides_no_pause` moved to `http.rs`, where that answer is now dropped.
`a_pause_that_the_lag_does_not_show_ages_a_reading_from_a_catch_up_…` in `rereading.rs` takes the place of an expected failure in `leads.rs`, which asked the lag to show such a pause. The lag still does not, and the steady clock does for those very leads, so the new test asks the gate's answer.
`whatever_the_clocks_show_and_a_liar_says_each_pause_is_counted_once` has 200 random runs with wrong clocks, a silent node and a liar. No machine was really paused: the tests move the nodes' dates, which is all that a follower sees of it.

`somebody_on_the_link_cannot_hide_…` in `cli/gates.rs` was an expected failure, and has the same setup and assertion. `a_node_signs_its_time_if_the_nonce_asks_…` in `node/tests/api` changes the time and takes it out.
The nodes with wrong clocks in `cli/liar.rs` had changed only the header. Those with even numbers now sign their wrong time, and the others answer as older nodes do.

The first case was run on four real nodes, with a follower whose system clock was put back an hour, and a gauge that had died an hour before. The programs of `01c2cc0` and `65501da` said `clear`, and the new one `unknown`.

## Attempts to break it

`liars_can_neither_raise_what_is_vouched_for_nor_lower_it` has a third of the witnesses lie either way. Its first form, with 60 answers from a sample of 1,000 nodes, failed: liars who answer make a sample small,
and the correct nodes in it are then too few to be believed. So with `--witnesses`, liars can hide a wrong clock. With the default quorum they cannot.

A second reader read the use of `Date`, and ran no lying nodes. It can only turn `clear` into `unknown`, so no header opens a gate. But one correct node that is ahead lets f liars choose the difference, which is below.
That reader also checked the line that was added to the old expected failure. It is an input that the rules did not have, and the assertion is the same. The test no longer shows that a follower finds the difference, and the one in `cli/gates.rs` does.
The challenge is that reader's work. It added an empty field to a state that one test builds.

A third reader tried the challenge with four real nodes and Mosquitto. A stranger sent about a million each of forged challenges, replays from an hour before, and copies of one current challenge, and 67,000 messages of 100 kB.
Every question was still answered within a second, and neither the state nor the follower's memory grew. Gates of `01c2cc0` and `65501da` believed states that name nonces. A dead follower, and one of `65501da`, gave a challenging gate `unknown`.
A restart of the broker or the follower cost one `unknown`, since a question sends its nonce only once. The empty field is left out of the JSON, so the test that builds a state has the same bytes and is as strict.

The expected failure for the liars was wrong. It gave the rules the very input of `a_follower_whose_clock_is_behind_believes_no_dead_gauge` and demanded the opposite, so no fix could have turned it red.
The one that replaces it, in `cli/gates.rs`, has a real follower, one node that is always ahead, and one that joins it. 
A fourth reader checked that, and agrees. The old test could not go red. The new one fails for its stated reason when the liar has its way, as the first form below showed, and it has real headers. It is now the ordinary test `liars_and_one_node_whose_clock_is_ahead_hold_no_gate`, with the same assertion.
The design that had been proposed, in which each gauge keeps each node's lead at its last reading, was judged safe but was not built. It does nothing for a reading from before the follower's start, which is that very test's.
A first form of the mend took some seconds to learn an error, and failed that test in one of four runs. So the last few dates of each node are now kept, and the error is known as soon as a later challenge is answered.
With its timing unchanged, the test then passed 10 of 10 and 20 of 20 runs side by side on three cores. It needs the node that is ahead to answer before the last challenge that the liar answers truly. Otherwise the follower sees just what a pause would show.
`a_liar_hides_no_pause_however_the_answers_come` has 200 random runs with a liar, and pauses between two answers to one challenge.

A fifth reader read that mend. The lag enters a state in one place, where it only adds a doubt, and the rules of `65501da` had none. So no error that is learnt gives a `clear` that the follower's own clock would not. That was read, and not run.
A unit test did show one way to teach a correct node a false error, which is under "What is left". No real processes were used for that.

That reader also made the test in `cli/gates.rs` fail. With node 0's answers held up for 2.5 s it failed 3 of 3 runs, since the liar joined in before the follower could know the error.
Its setup now waits until node 0 has answered twice, and a state rests on a later challenge. The assertion and its 60 s are unchanged. In 15 runs side by side on three cores, those three among them, the new form
passed 3 of 3 with that delay and 6 of 6 without it, and failed 3 of 3 for its stated reason when no error was learnt.

A second reader of the steady clock broke it. A stopwatch that was *ahead* was never set anew. So once one correct node's clock had jumped by a year, a liar could claim an hour more in each answer, 8,760 times, and each reading was silent a second after it came.
Now a jump is taken off once a quorum of stopwatches that were running before it have answered a later challenge, since more of those are correct than there are liars, and a pause would have shown on them.
`a_liar_cannot_use_a_jump_of_one_correct_clock_bit_by_bit` and `a_liar_holds_no_gate_by_using_a_jump_…` in `cli/gates.rs` fail without that. A jump between a node's first two answers may stay, since the others may have begun after it.
On four real nodes, two followers were stopped for 90 s with `silent_after = "20s"`, one with its clocks and one without. Both then said `unknown`, the first by the nodes' clocks. The second was `clear` at the next reading, and the first was not, since its clock was now over a minute behind the gauge's.
The helper of the tests in `steady.rs` now asks for a quorum of three, as a follower does, and lets jumps be settled. Their leads and assertions are unchanged.

That reader checked the tests that replaced the two expected failures in `leads.rs`. The first has the same leads, and demands exactly 599 s for at least 600, which is the `Date`'s coarseness. With the test in `cli/gates.rs`, which has the gate's own answer, it is as strict.
The second is narrower, since it stops at the date that is dropped, and does not go on to the lag. But that date was the only wrong step of the old test, which fed it in by hand and so could never have passed. It is as strict for the cause.

The planted bug `gate-believes-a-silent-gauge` had not been caught since the lag came in. The test by the nodes' clocks implies the one by the follower's, so to take out the latter changed only the reason that a state gives. It now takes out both.

A third reader gave the steady clock 20,000 random runs, with a liar, a silent node, one correct clock that jumps ahead, answers that take up to 0.4 s, and pauses between any two answers. It never lost as much as a second of a pause, and never gained more than the jumps.

A node's HTTP library caches the `Date` until the next second, so one whose clock was set back repeated its last date until it was there again, and showed no pause meanwhile. The node now dates its answer to a challenge itself.
`a_node_whose_clock_is_set_back_does_not_repeat_its_last_date` in `cli/gates.rs` sets a real node's clock back by an hour.
A fourth reader asked a real node with `curl`, and got one `Date`, so the library adds no second.

A second reader tried the signed time. Its tag is used for no other message, and tags are signed with their length. Followers of `01c2cc0`, `65501da`, `ad12451` and `edfd33b8`, and the Python client, worked with four new nodes, and a new follower with four of `edfd33b8`.
300 challenges that asked for the time took no longer than 300 that did not. The wrong clocks in `cli/liar.rs` show the same times as before, and the tests' assertions are unchanged, so they are as strict.
That reader also gave the stopwatches 4,000 random runs of honest gauges, with stops, restarts and catch-ups, and they changed no answer. By reading, a reading that is read after a pause, but before the witnesses have shown that, ages by it too, and the gauge is then in doubt until its next one.
The test that replaced the expected failure in `leads.rs` is handed the steady time. With the test in `steady.rs`, which has those very leads, it is as strict.

A third reader attacked the signed time on four real nodes, with a follower whose clock was an hour behind, a gauge that had died an hour before, and a proxy on every link that turned `Date` back. With that alone, the follower of `edfd33b8` said `clear`, and the new one `unknown` on a fresh view.
The proxy then also lowered `time`, took it out, made it null, gave it twice, or added 2³² to a lowered one. It replayed true answers from when the nodes' clocks were an hour behind, gave another node's answer with either number, gave another network's, took the mark out of the nonce, and asked the older path.
Each of those left the view stale and the gate at `unknown` for the 12 s that it ran. With the mark taken out of only the first three challenges, the view became fresh, and the gate stayed at `unknown`.

## What it cost

A follower's nonce has 24 random bytes and not 32, and each answer to it is 18 bytes longer. Other clients see no change. If more than a third of the nodes are ahead by over a minute, a gauge counts as silent that much sooner, until the follower has seen it report.

Liars who side with one correct node that is ahead, before the follower has had a later challenge answered, hold a gate at `unknown` in the same way, until each gauge's next reading. The follower then sees just what it would
if its own clock and one node's were behind, and a liar agreed with those. The first half of the test of the steady clock in `cli/gates.rs` shows that wait, and its end.

If the follower's clock is ahead while it starts or catches up, and is then set right, a gauge that seemed silent by it stays in doubt until its next reading.

With `--challenge` there is a new topic, a third connection of the follower's, and about 27 bytes in the state for each question of the last 5 s. Without it nothing changes.

## What is left

- **A gauge that falls silent** (`known_issue_a_flood_that_silences_its_gauge_is_not_clear`). In one history a sound gauge reports a low river at noon, and will again at 12:15. In the other it reports the same, and drowns at 12:01.
  Until 12:15 every node and follower has seen the very same in both. So a rule that never says `clear` in the second never says it in the first. Set `silent_after` just above the time between readings.
- **A dead gauge whose clock was ahead** (`known_issue_a_follower_that_starts_late_believes_no_dead_gauge_whose_clock_was_ahead`). In one history a reading dated 13:00 is made and logged at noon, and in the other at 13:00.
  A follower that starts at 13:01 reads the same log, since seals bear no time. To refuse both would close every gate at each restart until its gauges report again, which is what `--from end` does. That proof holds for what the log has today.
  If seals bore a time that the nodes agree on, the two would differ. That changes the protocol and the format of every seal and receipt, and was not tried.
- **A gate without `--challenge` whose clock is behind** (`known_issue_a_gate_that_only_listens_…`). If its clock is an hour behind and all messages are held up for an hour, it sees just what it sees when all is well.
  So a gate that only listens cannot be mended. The option is not the default, since it would close every gate that may only read at its broker, or is behind a bridge that goes one way.
- For the time before the follower read a reading, there is only the lag. Errors are kept until the follower restarts. So a link or a sample that once makes correct nodes seem to be ahead of the rest can hide a wrong clock for that long. So can nodes that are behind just as the follower is, if they are most of the first to answer
  (`known_issue_a_node_that_is_behind_as_the_follower_is_…` in `leads.rs`). Those are the very leads of one node that is ahead and a liar who joins it, for which `a_liar_can_side_only_once_…` demands no lag.
