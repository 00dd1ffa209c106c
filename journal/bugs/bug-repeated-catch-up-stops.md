# A node that had lost its disk a few times never caught up again

## Who found it, and how it showed

An independent record of clients' requests found it. After a change of the roster, three losses of one disk took 6 s each. At the fourth the node stood at 13% for 150 s, beside three idle peers, until those were restarted.

## The cause

A peer may draw three copies of the log from a node, and then a trickle. For past epochs that was 5 kB/s. A piece took longer than its request lasts, so its parts were paid for and thrown away.

It may be the cause of the wiped node that [once fetched nothing](../reports/three-unexplained-events.md), but nothing shows that.

## The fix

Past epochs get the 100 kB/s that the present one has, from the same constant. A liar can so draw twenty times as much for good, but only in the room that the rounds leave on the link.

## What is left

The trial that showed it now goes on, but at 324 entries a second in a debug build, with 16 values each and 20% loss, so it still fails its limit. The trickle builds up while the peers run, by 360 MB an hour. So this takes several losses within minutes, or a large log.

## The test

`a_peer_that_has_had_its_copies_of_the_log_still_gets_a_piece_a_second` failed before the change.
`known_issue_a_peer_that_has_lost_its_disk_many_times_fetches_at_the_full_rate` shows what is left. Such a peer asks just as a liar would that wants to fill the link.
