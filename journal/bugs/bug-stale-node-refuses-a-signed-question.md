# A node that was behind refused a rekeyed gauge's question for good

## Who found it, and how it showed

An independent record of clients' requests found it. On a private log, a gauge signs the question for its last number. A node that had missed its new key answered 403, with `retry` false.

## The cause

It is [the mistake that we had mended for entries](bug-lasting-refusals-under-an-old-roster.md), at a door that was added meanwhile.

## The fix

The node first asks a quorum whether its roster is in force, and otherwise answers 503. A false signature so takes a round trip between nodes to refuse.

## The test

`a_node_whose_roster_may_be_old_refuses_a_signed_question_only_for_now` failed before the change.
