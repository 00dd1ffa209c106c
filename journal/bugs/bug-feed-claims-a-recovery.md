# One refused row stopped the feed of PostgreSQL, which said each second that it went on

Two independent tests of `48088cfe` found it, with a gauge's name that WIN1252 lacks, and with an owner's unique index. The feed never named the entry. A third found that a page of packs never crossed a link of 128 kbit/s.

## The cause

Each connection begins with an empty transaction, and its commit counted as the end of the trouble. A page of the log could be joined to others, but never split.

## The fix

A connection's transactions grow from one entry, and are cut between any two entries. So the feed stores all that precedes a refused row, then meets it alone, and names its index. The same cut halves a transaction that takes over 5 s. After a refusal, only stored rows end the trouble.
New tables are not made in a database whose encoding cannot hold every name. One that has its tables goes on, since it may never meet such a name.

## The tests

`a_refused_row_is_named_and_no_recovery_is_claimed_until_it_is_stored` and `a_page_that_takes_longer_than_a_transaction_may_is_stored_in_parts` fail on `48088cfe`.
