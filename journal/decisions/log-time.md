# Log time

## The problem

The log had an order and no time. The only time in it was what each gauge wrote into its own readings, so the rules had to guess what every
gauge's clock meant. That guessing had grown to 2,700 lines and 13 known issues. A reading dated last year was `verified` with no caveat,
since nothing said when it had been logged.

We wanted a time that all nodes agree on and that can be proved offline, under four conditions. Saving must never wait for a clock.
Liars must not move it. One episode of wrong clocks must not spoil it for good. And a flood that cuts off the time servers must not stop it.

## Who says what time it is

These options were weighed by argument. Only the last was built.

| Option | Why not |
|---|---|
| Each author stamps its vertex, and the round takes the median | There are five lanes. Liars can hold three of them, or all five, until they are dismissed |
| Nodes refuse to echo a vertex whose stamp is far from their clocks | Saving then depends on clocks. A third of the clocks being wrong would stop the log |
| The median of the gauges' own times | Stolen keys and dead batteries set it, and a quiet valley has none |
| Each node puts its clock into its vote for a seal | The votes no longer sign the same message, so they cannot be summed into one signature |
| **A separate certificate: a majority signs "round r is sealed, and my clock is in this period of 5 s"** | It costs one more certificate in 5 s, where a busy valley makes about 50 |

A majority is the right threshold. With f + 1, the liars need only one wrong clock. With 2f + 1, one wrong clock and silent liars stop the time.

Naming the sealed round in the tick gives two bounds that depend on no delay: that round was sealed before the period's end, and any round that
carries the certificate was sealed after its start. It also stops replays, since each tick must name a later round than the last.
The price is that votes for different rounds cannot be summed, and in a busy valley nodes hear of a seal at different moments. So a busy valley ticks only after every fourth round.

We considered anchoring each tick on the previous tick, which all nodes agree on for longer. That loses the upper bound, which the rules need to tell that a reading is dated ahead.
We also considered overlapping periods, so that clocks which straddle a boundary still meet. That doubles the votes, and a split heals by itself when the later clocks cross the boundary.

An echo does not depend on the certificate in a vertex. It is checked once, when the round is ordered, and only the first one that would move the time.
So five lying authors cost a node one pairing a round, and not five.

## Without a time server

The first plan was that a node abstains unless its kernel calls the clock synchronised. Trying it on honest users sank it twice.

- The virtual machine on which it was written reports `TIME_ERROR` from `adjtimex`, has no battery clock, and shows the right time, since its hypervisor keeps it.
  A whole valley of those would have had no log time, and every gate would have said `unknown`. So a hypervisor counts, and so does a battery clock that agrees with the system's.
  A board with neither does not count. After a blackout such boards all resume from the time on their disks, and agree on it.
- Our own systemd unit has `ProtectClock` and a filter on system calls, under which even a reading `adjtimex` is fatal. Under systemd the node asks `timedatectl`.
  This was found by reading the unit, and has not been run under systemd.

The second plan was that a node which once had the time carries it on by its steady clock. By arithmetic that fails within a day or two:
crystals are off by 50 to 100 ppm, which is 30 to 60 s a week, so a majority soon shares no period of 5 s.

| Way to hold clocks together | Verdict |
|---|---|
| Steer each clock by the certificates | Rejected by argument. A certificate is only a lower bound, and liars can time it, so the clocks ratchet ahead |
| Take the median of the peers' clocks | Rejected by argument. Liars that tell each side what it likes keep two halves apart |
| **The fault-tolerant midpoint of Welch and Lynch** | Built. It halves the spread at each comparison, whatever the liars say |

A unit test in `clock/wall.rs` runs nine clocks that drift by −100 to +100 ppm for a week, with a comparison every 80 s over a path of 40 ms out and 200 ms back.

| The other four or five peers | The nine clocks' errors after a week |
|---|--:|
| are dead | −200 to +40 ms |
| pull two halves apart by 20 s each | −207 to +47 ms |
| pull all ahead by 20 s | −160 to +47 ms |
| all say the same wrong hour | −200 to +40 ms |

The drifts there cancel. Crystals that all run fast stay together too, and leave the truth at their common rate.

A node with a time server asks nothing, so a healthy valley pays nothing for this.

## What was measured

These are simulated runs, in `sim/tests/log_time.rs`. All but the last have 80 readings a second and 20% loss. The figure is how far log time was behind the truth.

| Case | Behind by |
|---|--:|
| 13 nodes, of which four lie about the time and one has a clock that is an hour ahead | 1 to 5 s |
| Liars hold every lane and carry no tick | 9 s once, and then they are dismissed |
| All clocks jump 19 years ahead, or a day back, for 10 s | wrong for those 10 s, and right 1 s after |
| Four clocks start 12 s apart each, with no time server | no new time for 61 s, and then 1 to 5 s |
| A valley at rest | 40 s at most |

**A wrong guess.** Nodes first waited a whole period before they blamed the authors, so that an author which had missed one certificate would get the next.
With liars in every lane the time then fell 11 s behind. An author that misses a certificate goes on repeating its vote, and gets the certificate in reply, so half a period is enough.

**Another.** We expected a resting valley's time to be one heartbeat old, 25 s at most. It is two: one round makes the tick, and only the next carries it.
Calling a round for each tick would keep the valley from ever resting. A follower's nonces call rounds anyway, so the lag shows only when nobody looks.

**The cost.** On `satellite-three`, the scenario nearest its limit, 25 of 60 seeds missed the 3 s with ticks and 23 without. The median p99 was 2.95 s against 2.87 s.
Its test took nine seeds and allowed six misses, and the first nine now had seven. At that rate one deal in thirty does so. It now takes 27 seeds and allows 17, which is a smaller share.
