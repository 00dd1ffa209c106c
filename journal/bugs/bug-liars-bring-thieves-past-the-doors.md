# With a liar's help, stolen gauge keys passed their allowances without end

Status: fixed under protocol 2. The pool that gauges with no stated allowance may borrow from remains, and is large in a small valley.

## How it showed

Our own review of the doors found it, and an independent review of the known issues called it mendable. A lying author of four wrote 16 readings of each of ten stolen gauges into every vertex. All were logged, for as long as it liked, at up to 1.5 MB/s.
A liar with no lane could do the same by offers to correct authors.

## The cause

Only the node that took a reading from a client looked at its allowance.

## What we weighed

| Option | Verdict |
|---|---|
| The ledger skips what is beyond an allowance | It needs a balance in each gauge's sealed state, which firmware in the field hashes |
| A gauge's number may not pass its allowance times the log's age | It needs no state, but gaps are not readings, and a year's unused allowance is 30 GB |
| Voters refuse by the doors' accounts | Those go by clocks and trust. One node of a bare quorum with a wrong clock would refuse an honest backlog from every author, and stop the log |
| Voters only vote to dismiss, by those accounts | It cannot stop the log. But a liar then has a few full vertices in each term that it wins, which we put at 70 kB/s for ever |
| **A second account that can only err in the gauge's favour** | Chosen |

## The fix

Each node keeps every gauge's *arrears*: what it has seen logged, less what the time since has paid for. They need no time of day, and rounds that the node has missed are not charged. A door grants at most a day that was saved up and a day on trust, so no gauge that goes through correct doors gets near three days.
At three, a node takes no entry of that gauge, from clients, offers or calls. At four, it echoes no vertex that has one, and the usual timeout ends that author's term. The day between the two keeps liars from having correct authors dismissed.

Three things came up on paper before any run:

- With a tiny allowance, one vertex leaps from three days past four, while correct authors still have that gauge's entries in flight. So a vertex is refused only from seven rounds later. What slips through stays owed.
- A restart logs the last minute again. A few kills just after a day's backlog would have barred an honest gauge, so each number is charged once. Arrears are kept in the books, or a restarted author would carry what its peers refuse.
- Doors lend more than the pool gains when many gauges import at once. Those would have been cut to their own allowance after three days' worth. So a borrower's further arrears go to a common account, which is paid at the pool's rate.

An independent test found that the new books made the old ones unreadable, so an upgrade granted a day anew. Arrears now follow the rest, and `books_from_before_there_were_arrears_are_read` checks it.

Authors of earlier releases carry whatever they are offered, so all this begins with protocol 2.

## The tests

`stolen_keys_keep_to_their_allowances_beside_a_lying_author` was the expected failure, and keeps its liar, its 20 s and its limit of 500 readings. Its machines had been given no roster, and so no allowances. They now get one in which the stolen gauges are allowed a reading an hour.
It also demands that only the liar loses its lane, and that the other gauges keep up. Its twin in `thieves.rs` has the liar offer the entries. The same run under protocol 1 shows the bug. `mempool/arrears.rs` has the honest cases.

## What it costs

About 70 bytes of memory and 12 in the books for each gauge, and a few additions and a division for each entry. No message or head changes.

## What is left

A thief can get four days ahead once, where a door alone allows one, and again if the nodes lose their books. After that it gets an eighth more than its allowance. So at 10 readings a second the test above still fails, as `known_issue_stolen_keys_get_only_30_s_ahead_…`.
An author that has lost its books, or was down during the theft, can be led to carry what the others refuse, and loses its lane.

Gauges with no stated allowance may borrow 18,750 readings a second in a small valley, with or without a liar. That is what lets a gauge import years of history, and a thief's readings look the same.
