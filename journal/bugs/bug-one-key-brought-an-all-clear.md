# One officer's key could bring about an all-clear

A test of this round's rules found it. A gauge that read too low was suspended in a flood, and another officer's key resumed it. The gate stayed `unknown`, but the gauge's false rows gave an all-clear document.

## The cause and the fix

The doubt after such a resumption was only in a rule's state, and documents did not ask for it. Both now ask `Watch::cut_short`. A document must depend on the log alone, so it asks whether the first officer's key was in use at the reading's index, and not by the newest roster.
The cost is that a true all-clear waits for the second officer too. The test is `one_key_brings_about_no_all_clear_by_ending_another_officers_suspension`.

## What is left

These were weighed on paper at the time. [A later decision](../decisions/unsure-statements.md) has what came of them.

- **A key can end a suspension that only it has signed.** A thief's statement is the very one that its officer signs after a repair. Demanding two keys would end that, but the manual of `48088cfe` has one officer suspend and resume, and each such night would leave a gate `unknown` for up to 31 days. Two officers who both suspend a gauge have that protection already.
- **A statement takes effect however late after an outage.** Its log time is only a lower bound. The upper bound is in a later mark, and a book is made of officers' entries alone, by followers, nodes, Python and offline evidence. A confirming statement does not help, since that can wait through an outage too. So either every reader needs a proof of time for each approval, and new rules wait 5 to 10 s for it, or nodes must refuse to echo a vertex with an old sheet, which makes votes depend on clocks.
