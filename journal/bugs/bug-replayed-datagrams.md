# Datagrams can be replayed, and read by whoever steals a key later

Status: the replies that replays draw to a stranger are now bounded. The rest is open.

## Replies to any address

An independent review of our tests saw that the audit allows a stranger 35 bytes for each datagram that it replays, and asked for a bound on the rate. There was none. A node remembered only the last strange source of each peer,
so two sources in turn drew a challenge for every datagram, and every replayed challenge drew an echo.

The same note now goes to one address once in 50 ms. A limit for each peer would be simpler, but replays could then keep a peer that has truly moved from being found.
`a_flood_of_replays_draws_twenty_notes_a_second_to_each_source` failed before.

## Shares, and secrecy

A replayed request is charged to its sender, so replays can use up a peer's share and slow its catching up. `known_issue_replayed_requests_leave_a_peer_its_share` shows it.
Links' keys follow from the roster's, as `known_issue_a_key_that_is_stolen_later_opens_no_recorded_datagram` shows. We worked through these cures, and later tried only the first:

| Option | Why not |
|---|---|
| Drop a datagram that has just been seen | One catch-up gives a listener thousands of different requests, and one replay of each in a second is enough |
| Charge only what comes from the peer's address | Sources can be forged, and some correct peers send from another address than they receive at |
| A serial number in each request for the log | Probes, greetings and requests for shards draw on the same share |
| A counter in each datagram | It cures the replays. But datagrams are full, and a node that has restarted or lost its disk must first agree on its counter with each peer |
| Keys that each pair draws at a start | It cures both. It puts a round trip before the first vote after a blackout, where the fence leaves 1 s of the 3, and needs a new version of the wire |

In that trial a node dropped a request for the log if it had lately seen the same. Recordings were replayed in turn, 100 a second for 5 s, and then the peer asked:

| The node remembers for | 1 or 10 recordings | 100 | 400 |
|---|---|---|---|
| 1 s | It is served | Its share is gone | Gone |
| 60 s | Served | Served | Gone |

So the filter would pass the expected failure, which has one recording, and stop no listener who has a few hundred. And a correct peer repeats the very same bytes when an answer is lost, so it would wait as long as the node remembers. We did not keep it.

Secrecy has no cure on today's wire. A node that has only its key and the roster can open any datagram that is meant for it, with no exchange before. A thief with the same key and a recording has the same inputs.

The last row is the one to build. Whoever can record a link can often drop its datagrams too, which slows a node as much.
