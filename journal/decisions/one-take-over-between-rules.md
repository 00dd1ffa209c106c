# One take-over between versions of a rule

The aim is that under logged rules, documents depend on the log alone. A review counted three take-overs, in followers, `verify` and the page, and no seeded test that reached any of them. Seven of their 16 fixes had been rewritten.

## The model

`crates/follower/tests/edits.rs` draws 300 rivers of three gauges, with backlogs and about nine edits each of the threshold, `valid` and `agree`. One follower keeps up, and another is killed, loses its cache and reads back up to 20 rounds. It demands:

- that no identifier serves twice;
- that wherever a new version holds over the log alone, the newest document is an alert;
- that no kill and no row from before a flood lowers a gauge whose newest reading is high;
- that `verify` derives every document of the follower that keeps up.

I wrote it together with the fixes, and then put each known bug back. It found the lost crest and the withheld alert at seed 0, and the figure that only `verify` kept at seed 4.

Its first form demanded that a backlog lowers no high gauge at all, and failed at seeds 3 and 8. That was too much: a gauge can be high by an earlier version's word alone, while its newest reading is under the present threshold. It then found a real fault in my first fix, which [that bug's entry](../bugs/bug-take-over-lost-the-date-of-a-crest.md) describes.

## What is in one place

`succession::Heir` reads the log again, decides which figures are void, takes over, and gives out identifiers. Followers and `verify` differ only in where they begin to read. The page shares `Watch::take_over`, and with it the crests.

## What is left

- **A slow follower still sends its stand-in's documents,** and later ones refer to them. To end that, the bookmark must hold the switch that is pending, with what was told at it, and a queue of further switches. Only then can `Slow` and the excuses in `Replay::judge` go. That was too much for the time, and half of it would have made true documents false.
- **The page has its own reading back,** and its own test of invalid figures in `river/floods.rs`. It reads ever further back, where a follower stops at 50,000 entries or the rule's reach. So after a lowered threshold the page can say `alert` for a gauge that drowned long before, while a gate says `unknown`. Neither says `clear`. `known_issue_a_lowered_threshold_raises_a_gauge_that_drowned_long_before` shows it.
- The model has no pauses, renames, sums or silences, and drives `Heir`, not the follower's loop.

## A second attempt

We set out to delete two of the three, and did not. Four of their differences were mended one by one: [a stop during a switch](../bugs/bug-a-stop-in-a-switch-sent-other-documents.md), [an all-clear that waits](../bugs/bug-a-restart-lost-a-waiting-all-clear.md), [a gauge that drowned long before](../bugs/bug-an-edit-missed-a-long-drowned-gauge.md) and [a renamed rule](../bugs/bug-a-renamed-rules-alert-never-ended.md).

Documents cannot depend on the log alone while two other things hold. An edited rule's alert may be at a reading from before the edit, and no flood waits over 30 s. A follower that cannot get those readings in time must then send another document, or none.
So `Slow` can go only if an edit's alert is always at a reading after it, and a window begins empty. That would miss the drowned gauge, and the storm that is half over. The page still reads back in its own way, and runs only the newest version.
