# A node that was far behind stood still while it caught up

## Who found it, and how it showed

An independent record of clients' requests found it, on four nodes with sound links and disks. A wiped node stood at 77,824 of 1.2 million entries for 65 s, and at 152,576 for 53 s.

## The cause

A link with no queue lets the window grow without bound. All 128 pieces then went to the one peer that was not resting. It queued 8 reads and declined the rest.
A decline counts for 1 kB of the share's burst of 160 kB, so when the reads ended there was no room for their answers, and they were declined too. The peer rested for twice as long, and the next got the same 128.

A build that counted showed it. In 30 s the peers served 75 pieces, threw away 914 that they had read, and turned down 17,459 other requests.
The simulator never saw it, because its reads end at once, so the first two pieces are served before any is declined.

## The fix

A peer is asked for no more pieces at once than may wait for its disk, plus those that it can read in a round trip. One that has failed since it last served a piece gets only the former. The first piece is exempt, as it is from the window.

A wiped node fetched 500,000 entries from three peers that had just been restarted, in a debug build on three cores:

| Limit | Three runs |
|---|---|
| None | 30,720 to 205,824 entries after 30 s, with stalls of 11 to 28 s |
| 8 for a peer that has failed, and none for others | 7.8 to 8.4 s, with over 60,000 requests turned down |
| The fix | 2.6 to 3.3 s, with about 3,000 |

A flat limit of 8 was not tried: on a round trip of 600 ms it would allow only 7,000 entries a second from a peer. Nor were free declines, since their price is what limits liars.

## What it costs, and what is left

A far peer that has failed gets only 8 pieces until it has served one. Peers still throw away about one read for each that they serve.

It fits the wiped node that once fetched nothing for a minute on full processors with erratic disks, but that run was not repeated.
It is not the cause of [the slow fetch after several lost disks](bug-repeated-catch-up-stops.md), which is a limit on the copies that a peer may draw.

## The tests

`a_near_peer_is_asked_for_no_more_pieces_than_may_wait_for_its_disk` and `a_far_peer_is_asked_for_enough_to_fill_the_path_until_it_declines`.
