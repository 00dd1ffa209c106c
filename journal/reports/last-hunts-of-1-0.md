# The last planted bugs, fuzzers and swarm of 1.0

Most of the protocol's timing changed for 1.0, and many parsers were new. The question was whether the tests can still fail, and whether anything breaks.
No run broke a promise, and one panic was found. All of it ran on a crowded machine, so the counts are small.

## Planted bugs

| Code | Planted | Caught | Missed | Not finished |
|---|--:|--:|--:|--:|
| `840d67d3`, with the new fuzz targets | 346 | 343 | 2 | 1 |
| `4c22696a`: the new bugs, the two misses, and those in changed files | 125 | 125 | 0 | 0 |

Both misses had been caught by a simulated scenario, which now passes with the bug too. We did not trace which newer defence hides each. Each got a direct test, and the scenarios stay.

- `a-queue-passes-for-loss`: a late shard must count as delivered if the node's own shards wait as long.
- `rounds-are-kept-by-count-alone`: a vertex of 24 seals ago is served if those took under 3 s.

Ten others had got direct tests in `d9d2e5db`. So a scenario's p99 is a poor guard for one mechanism. It also suggests that some of these mechanisms could go, which we did not try.

We stopped `swarm-passed-taken-as-skip`, since its 7,000 seeds had not ended after 33 processor minutes. The same edit is caught by both model checks.
**Fourteen more bugs need a build each, and were not run.**

## The swarm drew only 10 of the 34 liars

`Act::KINDS` lists the acts that can be mixed, and the swarm drew from it alone. The others, such as `oust`, `poison`, `rip` and `worst`, had met only written scenarios, but for `starve` under `--lasting`.
Drawing them in the usual seeds would have dealt anew every seed that a test names. So `--colluding` is an option, under which all f liars play one of them. CI does not run it, nor `--large`.

These ran on the protocol of `4c22696a`, and all 4,140 passed:

| Options | First seed | Seeds | Longest stall after the storm, s |
|---|--:|--:|--:|
| `--large` | 61000000 | 11 | 3.0 |
| `--large --colluding` | 62000000 | 56 | 4.4 |
| none | 63000000 | 247 | 6.8 |
| `--lasting` | 64000000 | 55 | 2.2 |
| `--colluding` | 65000000 | 437 | 5.0 |
| `--resting --colluding` | 66000000 | 2,741 | 7.1 |
| `--changing --resizing --retiring` | 67000000 | 593 | 8.2 |

That is no long swarm. [An earlier one](swarm-bugs.md#a-million-seeds-with-elected-authors) found 20 misses in 911,277 seeds, and a run of this size would most likely have shown none of them.

## Fuzzers

Nine targets are new: `coap`, `firmware`, `frames`, `history`, `archive`, `columns`, `spool`, `bookmark` and `follower`.
`bookmark` found the one panic: an old bookmark with a true checksum that names a rule beyond its list. `49951034` refuses it.

On `840d67d3` with that mend, those nine, `updates`, `change` and `sleeper` ran for 180 s each, with 4.5 million inputs. Twelve targets, of which eleven were others, then ran for 40 s each, with 3.2 million.
On `4c22696a`, the remaining five (`node`, `datagram`, `entries`, `signatures` and `sums`) and `firmware`, `history` and `updates` ran for 130 s each, with 13.3 million. None broke.
Some targets are slow, and so have been tried little: `columns` had 700 inputs, `archive` 2,800 and `spool` 10,600.

## The six tests that 0.1.0 had loosened

| Test | As strict as at `01c2cc0`? |
|---|---|
| Receipts and bytes of radio gauges | **In part.** 63 readings take 3 receipts again. The limit of 350 bytes a reading is still an expected failure: the tests hold 680, and 400 without the copies that guard against liars |
| A kill's window | Yes. The gauge is killed as soon as its rows are counted |
| `UNVERIFIED` documents | Yes, by removal. The third list of documents and its expected failures went with the old rules |
| A second alert with no all-clear | **In part.** An agreement whose gauges were in doubt may still alert twice. The all-clear must now name both |
| 75 requests for 20 | Yes. Five stalls may bring 20 requests of any kind |
| Drills that accept stale answers | **In part.** Their gauges no longer do. The readers that feed the judge still do, since each poll adds a mark, and the logs could never rest at one size |

## Tests that changed after `197bc41e`

A second reader compared each with its earlier form. No passing test became an expected failure. These ask less than they first did:

- The audit's `true-excuses` allows `overloaded` beyond a share that a correct node has named, as [the policy](../../docs/retries.md) does. It never excuses a sensor's next entry.
- The new test of nodes that are short of processor time failed with 0.15 cores, and passes with 0.25. The first case stays as an expected failure.
- The trial `rations` gives a light follower 2.5 s. One that reads the whole log keeps the 1.5 s.

Two expected failures stopped missing, and were made harsher, since their causes remain: a large valley's thin nodes, and a path that turns long. No test holds their milder cases.
