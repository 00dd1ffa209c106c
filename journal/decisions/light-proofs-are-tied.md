# How a light follower knows that a proof is of its own log

## The problem

A nonce's proof shows that the valley's present log has a mark at some index. A light follower skips most marks, so it could be led past that index in another log, which a liar had kept from before whole machines were put back.
The earlier cure let such a proof count for 20 s after one whose mark was read, on the guess that no valley is put back faster. A liar kept a follower fresh on the lost log for the rest of those 20 s, and the fork was never reported.
It was listed as two histories that look alike. They look alike only because the follower did not ask.

## The options

| Option | Cost | Taken |
|---|---|---|
| Count no skipped proof, and draw again | No wrong answer, but no fork is reported, and a liar that always skips makes the view stale | no |
| A consistency proof from each proof's seal | A request for every proof, and a new kind of request | no |
| Ask for the skipped mark as a page of one entry, and hold its path against the cursor's tree | One request, only when a mark was skipped | **yes** |

The answer settles the matter either way. The mark is the proof's, and the view is fresh. Or it is another, or its seal does not fit the tree, and two valid seals then show the fork.
A correct node skips a mark only when answers overtake each other. A node that does so three times in a row is still left. The time limit and the second draw are gone.

## A stretch with no states

Rows count only once states prove them, and at most 2^20 wait for that. An earlier release kept no states within a long import in a large valley, so a follower of that gauge took every node for a liar.

Nodes could have rebuilt those states from their logs. That is a migration of every store for one rare stretch, and it leaves the follower helpless against any other such stretch.
The follower now walks on without keeping the rows, which gives it a proved cursor at the end, and then reads the stretch in whole pages under that cursor. It costs the whole log's bytes for that stretch only.
The test has 1,100,000 entries of one gauge with no states, and each is passed on once. Python does the same.

With the tests that stand beside them, 229 lines of source came and 94 went.
