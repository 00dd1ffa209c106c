# A collapse on thin links

**Partly replaced by [congestion-control](congestion-control.md).**

## The problem

`thin-links.toml` has 100 nodes on 10 Mbit/s, and kills a fifth of them at 20 s. In the simulator the first 20 s had a
p99 of 1.1 s. After the kill, waits grew without end, and many readings were never saved before the run gave up. The
same code passed `storm.toml`, with five times the load on five times the link, so we had not expected it.

## What it was, one layer at a time

All figures are from `tidewatch sim`. The later rows use a shorter copy, with the kill at 3 s and the return at 15 s.

| Change | What showed it | p99 after |
|---|---|---|
| None | | never saved |
| Ration repeated offers; cap the replies (`3384c8c`) | Offers were 305 kB/s a node, all aimed at three authors, whose replies filled their own links | 16 to 56 s |
| Spare authors the relaying; share out a common backlog; shrink vertices by a fixed time (`701693d`) | A trace of every vertex: a third of the entries were carried twice, and authors' round trips doubled | 1.8 to 4.4 s |
| Notice dead relays in 8 certificates, not 3 s | The yield stayed at 0.87 for seconds after the kill | 2.2 to 5.3 s |
| Serve history from a slow start | The worst waits had moved to the moment of the *return* | 1.2 to 2.2 s |
| Five lanes, not three | See [lanes-and-samples.md](lanes-and-samples.md) | 3.5 → 1.8 s, on a 60 s copy |

## Wrong guesses

- **That rationing offers would be enough.** It turned a collapse into a slower collapse.
- **That a node should shrink its vertices when rounds outlast its timers.** A full link lengthens the round trip, the
  timers follow the round trip, and so the signal never fired. It is now a fixed 600 ms.
- **That one feeder would help**, by halving what an author sends. It gave 3.0 and 4.9 s against 4.4 and 1.8: no better,
  since a shard lost on its first hop is lost to everyone.
- **That slow rounds should carry small vertices.** On a starved machine both shrank together, to 1,300 readings a second.
  The allowance now goes by the time that a vertex covers.

The lesson was that everything converging on an author needs a bound that does not grow with the backlog.
