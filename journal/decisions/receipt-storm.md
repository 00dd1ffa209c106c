# A backlog that fed itself

`scenarios/backlog.toml` has 2,000 gauges hand in 30 readings each at once, on 31 nodes, half of them with slow disks.
Its limit, a p99 of 15 s, was set before the first run. That run gave 99 s: receipts fell to a few a second and stayed
low for a minute, with the nodes' CPU five times its usual level and their links nearly idle.

The first guess was that the protocol had choked. It had not. At one moment the log held 165,000 entries, the gauges
had 91,000 receipts, and three quarters of the nodes' CPU went on reading old pieces of the log. Three things fed each other:

- A vertex takes one reading of each gauge before a second of any, so a run is sealed bit by bit. Each line of the
  answer repeated all earlier receipts, at about 1 kB each: 465 receipts for a run of 30.
- A late answer made the gauge send its whole run again, to up to three nodes, and each copy earned all the receipts again.
- Receipts that were late had left the node's memory. They queued for the disk without limit, even after their client had gone.

One run of each, on a machine with a load average of 30 to 65 from other work, so the steps are only roughly comparable:

| Change, each on top of the last | Saved, p50 | Saved, p99 | Fewest receipts in a sampled second, under load |
|---|---|---|---|
| none | 36 s | 99 s | 4 |
| a receipt is in one line only; at most 32 submissions wait for the disk | 20 s | 101 s | 8 |
| the drill gives its sensors 16 threads, not 4 | 10 s | 50 s | 46 |
| a node that is silent, or added as a second try, gets 10 readings of a backlog until it proves itself | 6 s | 33 s | 1,993 |

The last column leaves out the first two seconds after the release. Mending the node alone did little: the copies were the
larger part. The first form of the last change broke the test of recovery from an outage, as the rest of a backlog then
waited out a 2 s timer; now it goes as soon as the node answers.

The collapse is gone, but the limit is still missed. The valley saved 2,000 to 4,300 readings a second while 2,000 new
ones came, so the backlog took half a minute.

A later run of `catch-up.toml` showed how little room that leaves. Other work took the load average past 100, and from
second 165 readings piled up, to over 120,000, though the nodes' own waits stayed near half a second at the median. The drill's
one process for 4,000 sensors was getting under one core, and spent it mostly on allocation and hex. The pile was gone
by second 570. Every reading was saved and the returning nodes were level in 24 s, but the run failed with a p99 of 163 s.
Whether the starved client alone explains it has not been shown.

On a quieter machine that process is no limit. In a drill of 31 nodes at 2,000 readings a second it took 1.1 cores, and its busiest
thread, the checker, 0.16. While a backlog drained it took 2.2, spread evenly over its threads, of which about a fifth went on
allocation and a tenth on hex. That run of `backlog.toml` saved its p99 in 14.0 s, and still failed: a watched node served it in 15.7 s.
After the changes to [the sending policy](sending-policy.md#the-tail-under-liars), one run passed, with 14.1 s and 12.4 s. The two runs differ by
no more than this machine's noise might, so the scenario is at its limit here.
