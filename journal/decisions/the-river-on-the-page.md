# Who runs the rules for the page?

**Partly replaced by [the-page-runs-a-followers-watches](the-page-runs-a-followers-watches.md).**

## The problem

A trial of a duty officer's jobs found the page saying "Healthy" in green over a flood. It knew no levels, named 6 of 40 silent gauges, and charted 512 readings, which is 17 minutes.
No metric gave a gauge's value. The cure had to use the gates' own rules, and cost nothing on the many nodes that nobody watches.

## The options

Only the last was built. The others lost by argument, not by measurement.

| Where the rules run | Why not |
|---|---|
| In the browser | It needs a second copy of the rules or a WebAssembly build, and each phone would download the log at 3.5 Mbit/s |
| In a follower that serves the page | Its answers would be verified, but it is one more service that must be up, and no node could stand in for it |
| On every node, always | Every node would pay 20 MB and more, for nobody |
| On a node, while somebody asks | Chosen. The first look has to read back |

The first request starts a thread. All waiting requests share one survey, and the thread rests for as long as it has worked. It keeps its usual priority,
since it takes the store's lock, and a starved holder of that would stall the protocol.

A late start needed three things:

- A run over the last 16,000 entries answers at once, while a deeper one reads as far as the rules reach. Until then no rule is `clear`, since the short run cannot see a long silence.
- Each run first takes the last entry of every gauge that stopped before its start. Otherwise a gauge that drowned yesterday at 4.2 m would give `unknown`.
- The rules' memory is outside `limits.memory_mb`. Inside it, a long look would close gauges' connections.

Charts use every reading, since samples can miss a crest. They come in bounded parts, through the same paced thread as `history`.

## Measurements

`benchmarks/river.py` ran the three cases in turn, three times, for 8 s each. The machine was crowded, so the waits show only that there is no large harm.

| Viewers | Watched node, cores | Its neighbour | p99, s | The page's answer, median, s |
|--:|---|---|---|---|
| 0 | 0.354, 0.419, 0.436 | 0.316, 0.375, 0.389 | 0.121, 0.080, 0.083 | |
| 1 | 0.414, 0.436, 0.420 | 0.352, 0.367, 0.357 | 0.120, 0.094, 0.072 | 0.047, 0.080, 0.063 |
| 32 | 0.657, 0.799, 0.664 | 0.333, 0.370, 0.336 | 0.076, 0.039, 0.077 | 0.129, 0.105, 0.125 |

Against the neighbour, one page costs about 0.02 cores. With no viewer the thread does not exist, which a test checks. The program from before the change was not timed.

One run opened the page after 90 s at 8,000 readings a second, at the lowest priority on full cores. The first answer had the alert, and none took over 0.45 s. Reading back about 700,000 entries took 14.5 s,
so the 6.6 million of a full valley's 55 minutes would take about two minutes. The node held 126 MB against its neighbour's 84.
Readings' p99 in that run was 17.6 s, and their median 3.6 s, although the page was open for under a fifth of it. There was no such run without a viewer, so the cause is untraced.

**With a control on idle cores, viewers do not slow the log.** Four nodes had one core each, at 8,000 readings a second for 45 s, and node 0 was watched for the last 15. Runs without and with viewers took turns.

| Viewers | p99 without them, s | With them | Watched node, cores |
|--:|---|---|---|
| 1 | 0.046, 0.044, 0.046 | 0.047, 0.046, 0.166 | 0.63, 0.59, 0.79, against 0.43 to 0.51 |
| 32, with no pause | 0.046, 0.044, 0.046 | 0.057, 0.049, 0.163 | 0.76, 0.75, 0.79 |
| 64 searches of history, at 2,000 a second | 0.029, 0.028, 0.103 | 0.029, 0.029, 0.076 | |

In the third turn the host withheld a tenth of the cores' time, which tripled the wait of history's control too. So we put the 17.6 s down to that run's low priority on full cores, though we did not repeat it there.

In Chromium with 4,000 gauges, painting a frame of the river took 0.6 and 0.7 ms at the median of two runs, and 5 and 8 ms at p99.

## Wrong guesses

- The metrics library was thought not to escape labels. It does, so a name with a quote was escaped twice until a test showed it.
- The chart first stayed on the gauge that was worst when the page opened. A screenshot showed a dry gauge beside a flood, so it now follows the flood until the viewer chooses.

## What is left

- A chart of a real week, and the rules' memory after hours of watching, were not measured. Charts fill in oldest first, which will be slow for a week of a gauge that reports every 2 s.
- Charts do not read the archives.
- No test waits the five minutes after which the node forgets its rules.
