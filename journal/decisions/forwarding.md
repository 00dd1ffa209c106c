# How do nodes reach peers that they cannot hear?

The promise says that a quorum of correct nodes must be *connected*. The protocol needed more: each node had to reach a quorum directly. In [the drill's new networks](shared-links-in-drills.md),
no node of a chain of seven ever served, nor did any of 31 nodes that reach four neighbours each way. Two nodes behind carrier NAT never heard each other.

The design had to meet four demands. A valley in which everyone hears everyone must pay nothing, even while a quarter of it dies. A relay may lie, in its claims and in what it passes on.
Nobody may gain traffic by it. And it must serve starts, catch-up and newcomers too, which is why it lies beneath the engine and numbers nodes by the directory.

## Designs that were not built

| Design | Why not |
|---|---|
| Let the gossip use only neighbours | Votes could be added up hop by hop, but starting, repair, offers, roll calls and letters each ask named peers. That is six redesigns, and each needs its own defence against liars |
| Flood each datagram, which delivers whenever any correct path exists | Every node would carry every datagram on each of its links. Trouble must not make work |
| Signed link states, flooded to all | When a quarter of 1,000 nodes die, each of the rest sends a new one. That is about 150 kB and 750 signature checks for every node, in the very second that matters |
| Distance vectors, as in Babel | A liar says that it is next to everyone, and nobody can check that |
| Onion layers, so that no relay knows the receiver | 18 bytes and a cipher for each hop. A packet would pass 1,500 bytes at 14 hops |
| Authenticate hop by hop, with a share for each neighbour | A correct relay then carries a liar's flood under its own name, and is throttled for it at the next hop, together with everyone behind it |

We read summaries of ODSBR, of the intrusion-tolerant overlay behind Spines, and of Tailscale's relays, and not the papers. From ODSBR come source routes, acknowledgements from the far end, and weights that grow with faults.
From Tailscale comes going on trying the direct path. We found nothing on Yggdrasil to read.

## What was built

- **Demand finds the gaps.** A peer is doubted only while it is sent things and sends nothing. The engine soon stops sending to the dead, so they cost little, while a peer behind a dead link keeps signing certificates and stays wanted.
- **Maps are asked for, and not signed.** A pong lists whom its sender hears. It is authenticated from end to end already, so a lie can only be about the liar's own links.
- **Keep a route that answers, and leave one that misses.** No route has a score or a threshold. Leaving a good route after a chance loss costs nothing, since the next is as good. That removed the whole question of how many misses prove a liar.
- **Blame is shared out by expectation maximisation,** over all of a node's routes. ODSBR searches one route for its faulty link, which takes several failures in turn. A node here has twenty routes that fail at once, and they point to the same relay within a few round trips.
  A node's blame as a receiver is kept apart from its blame as a relay, since a swallower answers its own pings perfectly.
- **Trials ride inside real payloads.** A relay that passes only small packets would otherwise look sound.
- **Each hop has its own code and counter from the source.** So a relay knows the true source, takes each frame once, and gives each source its own share. The counters begin at random and come in a pong, so restarts need no clock.
- **Relays take short cuts.** Without that, one liar's datagram could be sent through 29 correct nodes of a valley that needs no forwarding at all.

A budget that grew only when over f sources wanted a relay was worked out, and dropped. Liars can make correct nodes want one, by refusing to speak directly. The simple share is as good against a liar who knows that.

The wire's version is unchanged. An earlier program drops the new datagrams, and so is just a node that does not relay.

## Figures

All have 200 readings a second and 5% loss on each hop, unless they say otherwise. Each is one run. Real nodes ran the debug build on six cores of a busy machine.

| Valley | Before | p99, simulated | p99, real | A node's kB/s, mean and most |
|---|---|--:|--:|--:|
| A chain of 7 | nothing saved | 0.18 s | 0.22 s | 573, 841 |
| The same with 15% loss on each hop | | 0.35 s | | 525, 800 |
| A chain of 13 | | 0.45 s | | 916, 1,374 |
| 31 nodes with four neighbours each way, and three swallowers | nothing saved | 0.45 s | 0.59 s | 758, 1,412 |
| The swallowers side by side, so that one correct link crosses there | | 0.76 s | | 776, 2,587 |
| The same, where they begin in mid-run | | 1.35 s | | 735, 2,120 |
| Three flooding liars | | 0.87 s | | 1,276, 2,806 |
| Three nodes killed every 4 s | | 0.58 s | | 660, 1,613 |
| A chain of 7 on uplinks of 2 Mbit/s | | **7.5 s** | | 172, 244 |

The last row misses. The middle nodes' links are full, and a node's congestion controller knows only its own. That is the shared backhaul's problem again, and is open.

We had expected to need repeats hop by hop, since six hops lose 26% at 5% each, and 62% at 15%. The gossip bears even that, because most pairs are nearer and every message takes many paths. So they were not built.

What it costs where it is not needed, simulated with a quarter killed under 15% loss:

| | p99 before | after | Datagrams a second before | after |
|---|--:|--:|--:|--:|
| 31 nodes | 364 ms | 372 ms | 1,307 | 1,306 |
| 100 nodes | 413 ms | 414 ms | 1,008 | 1,013 |
| 100 idle nodes, none killed | 169 ms | 174 ms | 21 | 21 |

## What went wrong

The ends of a chain of 31 did not find each other in 12 s. A search ran only for half a second after each direct ping, and those pings had backed off to one in 3 s. A peer now counts as wanted for as long as it is sent anything.

Among 1,000 nodes many pairs have never spoken, and such peers passed for missing: see [that run](../reports/sites-on-1000-nodes.md#what-the-simulator-then-showed).

Two holes were found on paper. A relay could unpack a frame and deliver its datagram as a direct one, so that two nodes would believe in a link that the liar controls. Payloads in frames are now marked.
And a liar could spend a correct node's share of the relays by pinging it, so pongs through relays are rationed.

## What an independent check found

Real nodes ran behind nftables as chains, rings, stars and one-way links, through rests of minutes, wiped disks, blackouts, a restore, missed changes and a rolling upgrade. All of that held.
Replacing every link of a chain of seven at once cost 5.7 s, once. The faults were in changes of the roster, and in what replays and one liar can do.

| Fault | Why it was missed | Cure |
|---|---|---|
| Two neighbours in a chain got mistyped addresses in one change, and the valley stopped for good | `apply` left movers out of the count of voters, but not out of the routes | A route does not count if a mover is next to another, or to a newcomer |
| A route counted for a change as soon as it was chosen, on the strength of another route's answer | One field held both the route in use and the one that had answered | They are two fields |
| After a refused change, a different one was refused too. The old change's newcomer had the new one's number at every relay, and its leavers still counted as staying | No test staged two different changes | The newest change is numbered first, and alone says who leaves |
| One recorded ping, replayed, kept a restarted node from every route: 0% arrived | The test of a flood counted the pongs, and did not ask whether the true sender got one | A node remembers the newest stamp of each of a peer's last 32 starts. Older pings have their own ration of pongs and maps |
| A liar could have any relay blamed, by naming it and a dead node as the way back of a ping | Asking a relay for its counter was a trial | It is a plain ping |
| A trial was 12 bytes longer than other frames, and came exactly half a second after a pong | The drill's swallower looks only at whether a frame is small | All frames carry those 12 bytes, and the pause is random |
| A greeting that was queued in the turn in which the directory shrank had a number past its end | It takes two rival changes within one turn. It was found by reading | The queue is emptied |

Refusing every route through a mover would have been simpler, but then the middle of a chain could never get a new address. Dropping old pings outright would have been simpler too, but two starts whose random stamps
happened to lie close would then have cut a node off until its next restart.

Three things remain. The first frame after a long silence is usually a trial, which a relay can guess. Whoever has recorded more than 32 starts of one node can crowd its first pings again.
And a direct link is never tried while something comes over it, since that would cost every valley traffic.

The margin still does not count relays. The maps are refreshed only while a peer is missing, so an answer drawn from them could be hours old, in either direction.
