# Unsure statements

Three known issues let a statement, or its end, open a gate or hide a flood. Each had been weighed on paper and left.

## Doubt without hiding

A suspension does two things: it keeps a gate from `clear`, and it hides readings. The first is always safe, and the second never is. We had looked for the right answer to "is it in force?", and there was none. Either answer is wrong in some history with the same log. So a suspension of which that is unknown does only the first.

| Case | Option | Why not |
|---|---|---|
| A new era | End it, as before | A gauge that reads too low opens its gate |
| | Go on by the new clocks, and hide | Clocks that had been a year ahead would hide floods for a year |
| | Carry over the time that is left | A book has only officers' entries, and a follower that starts later never sees the step |
| | **Go on by the new clocks, and hide nothing** | Chosen. It needs no memory, so the book and every watch agree |
| A leap of over an hour just after it | Make it void | It is far likelier to have been saved just before the outage, and its gauge would then open a gate |
| | **Keep the doubt, and hide nothing** | Chosen, if log time had moved by at most 10 s before the leap |

A first draft allowed a minute, as for held readings. But a statement that was saved in that minute then hides nothing either, and only the last second or so can really have waited.
A watch that begins after the statement does not see the leap, and hides as before.

## One key

A thief's resumption is the very one that its officer signs after a repair. To demand two keys always would break the steps of the released manual, where one officer suspends for two hours and resumes.
But what a thief gains is only the time that was left. So a suspension of over a day needs a second officer to end early, and a shorter one does not. That lowers the gain from 31 days to one, and is no cure for the shorter ones. The thief cannot get there by steps, since the longest suspension among one officer's unbroken run of statements stands.

## Approvals

No design can bound when an approval takes effect. Whatever entry makes it count, be that the approval, a confirmation or a later mark, can be ordered just before the quorum goes, and is sealed when it returns.
A bound on when it was *saved* needs the mark that dates it, which light followers and books lack. To make a version void after a leap would as often undo a threshold that was lowered in time. Doubt for the changed rules would be safe, but only followers that saw the leap would have it. We built none of these.

A second look, also on paper, found one of those reasons wrong. Any follower can fetch the mark that dates an approval, as documents do, so all could have the doubt. But the expected failure asks for a void version, and that is unsafe: an approval that lowers a threshold and is saved a second before the outage leaves the same log.
The doubt would give `unknown` and no alert, at every gate, until two officers sign again, and just after an outage. It also needs a rule for a mark that only absent archives have, and the same doubt on the page. That is the fix to try next.

## What it cost

The oracle ran 10,000 new worlds from each of the seeds 31,000,000 and 47,000,000, before and after these changes and that for clocks in a backlog.

| | Before | After |
|---|--:|--:|
| Calm answers that are `clear`, of 9,381,167 | 8,910,763, or 94.99% | The same |
| Worlds with `clear` or an all-clear in a flood | 0 | 0 |
| Floods with no alert, of 34,283 | 0 | 0 |
| Worlds with a false alert | 7 | 6 |

The last row shows no gain, since the model had to change: it allows an alert in a suspension that an outage of an hour followed within a minute of work. Its calm worlds have no suspensions and no missing rows, so they cannot show the cost of either change. It has one gauge, and so no agreements.
