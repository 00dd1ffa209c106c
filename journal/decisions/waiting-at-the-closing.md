# What may a follower read while it lacks a change of the roster?

Nothing of the new epoch. It used to read on.

## The problem

[The outside check](../reports/outside-check-of-sites-and-officers.md) enrolled two officers, who at once lowered a threshold. About one light follower in a hundred said `clear` under the old rules for 5 s more, and then raised an alert with another identifier than all others. Two faults had met.

**It read past the closing.** A change that only enrols sensors or officers leaves the nodes' keys as they are, so later seals verify under the old roster. The follower went on with its old set of sensors, and missed the new officers' sheets. Once it had the change, it read the book again and switched wherever its head then was: at 1243 in our repeat, where the approval was at 1017. That way back was meant as a kindness, so that the head need never wait. A whole follower had the same fault, though nobody had seen it there: it got the sheets, and dropped them as a stranger's.

**It disbelieved a correct node.** The guess from outside was a rate limit just after the start. We guessed a slow write of the roster's file. Both were wrong, and the start had nothing to do with it. Prints in the client showed this:

1. A node serves the closing mark a moment before it has stored the next roster.
2. A light follower takes that mark as the node's word that the next epoch has begun, and asks for the change within a millisecond.
3. The node says 404, truly. The client takes that for a false claim, and does not ask that node again for 30 s.
4. A light follower talks to one node. It turns to another only after two periods without the roster, and then at its next answer. That makes about 5 s.

## Options

| Option | Verdict |
|---|---|
| Only get the change sooner | It makes the wrong answer rare. A liar or a thin link brings it back |
| Read on, and wind the rules back once the change has come | Documents under the wrong rules have gone out by then |
| Hold entries in the follower's main loop | That loop does not poll its feed while entries wait, so no answer would bring the roster. The database's feed and `tail` would stay as they were |
| Have a light follower fail the node whose update it cannot use | It would change node every second or two, and begin a download of a large change at each |
| **Stop both feeds at the closing** | Chosen |
| Ask for the change without `max-stale`, so that the node waits | It costs a poll of a quorum, and need not wait |
| **Ask again after a 404, for 3 s** | Chosen. A liar gains nothing, since it could already hold the request open |

Only the chosen ones were built. Both feeds go by the epoch of the seal, because a light follower's update may skip the closing mark itself. A whole follower holds the page, and leaves its node as one that lags. A light one drops the update, and asks only for proofs until the roster comes, so that it can still say why it is stale.

## What each gains

The trial has 7 nodes on three cores of a busy machine. In each round it starts 24 light followers, enrols two officers, and has them change the rules.

| Program | Starts | Past the approval under the old rules | Note |
|---|--:|--:|---|
| As it was | 120 | 1 | It stopped at that fault |
| Only stopping at the closing | 360 | 0 | 24 met the 404, in 12 of the 15 changes, and disbelieved their node |
| Both cures | 960 | 0 | 768 reached the switch. From round 28 on, the cores were too full for all to do so in the trial's 2 s |
| As it was, side by side with the next on the same cores | 192 | 13 | 13 said that they lacked a change |
| Both cures | 480 | 0 | All switched, and none said that |

With full cores, both programs were at times stale for want of a proof: 6 and 21 times in the last two rows.

The test `followers_that_lack_an_enrolment_of_officers_...` has fronts withhold the change. The old program's light and whole followers read to 58 and 59, in an epoch that ended at 33.

## What it costs

While a follower lacks a change, it raises no alert for later readings, even of gauges that it knows. They follow, with everybody's identifiers, once it has the change. Its gates say `unknown` from 5 s on, as they did before. That matters only if a change takes long to fetch: the largest takes a quarter of an hour on 20 kbit/s.

## Other readers

These were read, and not changed. `history`, `evidence` and `officer status` ask around at their start, and take a mark only if their roster has its epoch (`Reader::newest_mark`, `statements_as_of`). The page's book stops while its node's log is ahead of its roster. Rules over all gauges, exports and the database are fed by the whole feed, and so wait too.
