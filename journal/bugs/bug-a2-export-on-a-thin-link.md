# A2. An export that catches up chokes a thin link

Status: fixed.

## How it showed

At `01c2cc0`, with a link of 256 kbit/s and 20 readings a second, the broker was away for 140 s. Six seconds after it came back the gate went to `unknown`, and stayed so,
through a restart. The export never got past entry 500 of 6,761. No attacker is needed.

## The cause

The exporter read what it had missed in pages of 2,048 entries. A page that is late is asked of twice as many nodes every 0.5 s, so all of them timed out at 10 s, and it started again.
`verify --rules` and `tail --sensor` asked for the same pages.

## The fix

All three read through `field/src/pages.rs`. Pages start at 32 entries, grow while they take under 0.1 s more than the round trip, and shrink otherwise. After a slow one the reader rests for twice the excess.
A page is asked of one node alone for 3 s. While pages are small and slow, an export waits before each, for up to 10 s, until the follower's view has half of its life left.

While pages are small and slow, the reader also rests for a little longer than each took in all. The smallest page's own time on the wire had passed for round trip, so pages took two thirds of a thin link.
And a page that has failed is asked for again in the smallest size. It had been asked of several nodes in its full size, just when the link was full.

## The test

`an_export_that_catches_up_on_a_thin_link_gets_there_and_leaves_the_view_fresh` in `cli/thin_links.rs` fails with the program of `01c2cc0`.
`an_all_clear_is_verified_and_a_sensor_is_searched_for_over_a_thin_link` fails with a program that paces only the export. `pages.rs` has a unit test of the sizes, and `pages_leave_half_of_a_thin_link_to_the_log`, which was the expected failure. The smaller page after a failure has no test of its own.

The first case was run again through `tc tbf` at 256 kbit/s, with the broker away for 140 s, and a gate that asked once a second for 150 s after it came back:

| Program | Answers of 150 that were `unknown`, in each run | The export |
|---|---|---|
| `01c2cc0` | 146 | Stayed at entry 32 |
| Paced pages only | 0, 0, 6, 0 | Caught up in three runs, and was 700 behind in one |
| The round trip learned again from each smallest page, in two forms | 8, 23, 5, 4, 13 | Caught up in four |
| Learned again only seldom | 1, 3, 12, 45 | Caught up in three |
| That, with one node at a time, and giving way to the view | 0, 0, 0, 8, 0, 0 | Caught up in all |
| That, with half of the link left free, and small pages after a failure | 0, 0, 0, 0, 0, 0 | Caught up in the four runs whose subscriber connected |

Up to six runs shared three cores of a busy machine, so the middle rows cannot be ranked.

## Attempts to break it

A second reader (a model) found, by reading, that the first form kept the least round trip for ever, and always asked the same node. If the round trip grew by 0.1 s, or that node lied by
answering late, pages stayed at 32 entries with a rest after each, which is slower than a busy log. The reader now starts afresh at the next node after 64 small pages that were slow, and after any failure.

A later reader ran a liar against that. It answered two pages of three after 2.7 s, just within their time, and `tail --sensor` had not got through 20,000 entries after 90 s. One that is quick just often enough that pages never get small,
or that is always late, was never left at all. The reader now also moves on once one node's pages and rests have taken a minute, and the same run took 62 s. `a_node_that_answers_just_in_time_holds_a_reader_for_little_over_a_minute`
in `pages.rs` fails without that. So each liar still costs a minute whenever its turn comes.
The export's test passed in each of 14 runs with it, of which up to ten shared three cores.

Another reader feared that starting afresh every minute would crowd a thin link, since the round trip is learned anew and the export stops giving way for a page or two. The first case was run through `tc tbf` four times with that change,
side by side on four cores. The gate said `clear` in all 150 answers of each, and the export caught up in all. The unit test does fail without the limit. No liar was run again. By reading, a reader whose own node is honest now also
leaves it after a minute, and so meets liars that it might never have met.

The first mend of that learned the round trip again from every smallest page. On the thin link it seemed to do harm, and it was undone. The runs also showed that paced pages alone did not always keep
the view fresh, so the single node and the giving way were added. Those two have no test of their own, only the runs above.

A last reader timed the export's test, which allows 120 questions to the gate. It needed up to 82 with three runs on three cores of a busy machine, and up to 92 with six runs and twelve busy loops on them. All nine passed.
In each about 4,300 entries came from memory, and the link set the pace of the rest, so the test was left as it is. The first case was not run again.

## What it cost

An export catches up more slowly on a slow link, and reading a long stretch starts with six small pages.
To leave half of the link free makes it slower again by about two fifths, by calculation.

The one run in which the gate said `unknown` for 8 s was never traced, and three more runs of that program beside the last row had none. So the runs cannot show that the last two changes removed its cause. They remove the two that were found by reading.
