# C5. `starve` and `padding` were dismissed before they did harm, and liars that are not miss the 3 s

Status: partly fixed.

## How it showed

The README quoted `starve` and `padding` as attacks that were withstood. But [both lose their lanes within two seconds](../reports/worst-liars.md#the-other-lying-authors), and then test little.

## The cause

They pad with sealed entries, far beyond what an author may waste. Less padding alone did not keep their lanes: a liar's engine never sees its own vertex certified, and carries its entries again, which is waste too.

## The fix

The new liars `lean-starve` and `lean-padding` pad with three quarters of the allowance, and carry no entry twice as new. Their vertices are smaller for it, and those of `lean-padding` do not look crowded.
They are in no mix and in no draw of the swarm, so no existing seed has changed. The README, `docs/drills.md` and `docs/performance.md` now say what the older two show.

## The test

`starving_authors_that_keep_their_lanes_delay_no_reading` runs each on 13 nodes with 20% loss and the usual delays. It demands the 3 s, and that in some seed the liars keep both their first lanes to the end.

## Attempts to break it

These runs are simulated, with f liars that start in some or all lanes, 20% loss and 50 Mbit/s. They last 12 or 15 s. The liars still lose a lane in many of them, which we did not trace.

| Nodes | Delays | Readings a second | Liars | Seeds over 3 s | Worst p99 |
|--:|---|--:|---|--:|--:|
| 4 and 13 | 5 to 25 ms | 500 | `lean-starve` | none of 12 | 0.7 s |
| 4 and 13 | 5 to 25 ms | 500 | `lean-padding` | none of 12 | 1.9 s |
| 31 | 5 to 25 ms | 2,000 | each of the two | none of 4 | 0.9 s |
| 13 | 30 to 70 ms | 500 | `lean-starve` | 1 of 8 | 3.1 s |
| 13 | 30 to 70 ms | 500 | `lean-padding` | **3 of 8** | 4.4 s |
| 13 | 30 to 70 ms | 1,000 | `lean-starve` | **3 of 8** | 3.8 s |
| 13 | 30 to 70 ms | 1,000 | `starve` | 1 of 8 | 3.3 s |
| 13 | 30 to 70 ms | 1,000 | `silent` | none of 8 | 2.5 s |

## Why they missed, and the mend

In the traced seed the liars held every lane, made the seals wait for repair, and so stretched the rounds to 300 ms. Readings that they left out counted as censored only after 2 s and five further rounds, and the dismissal came over 4 s after the load began.
Where the round trip is over 60 ms, the inclusion timeout now follows the vertex timeout, and not the certificate timeout, and three rounds are enough. Crowded rounds count as little as before. A reading that has waited that long is by then [offered to every author](bug-t17-liars-on-thin-links.md#the-fix).
The test is `censors_get_three_rounds_on_a_long_path`. These are 18 simulated seeds, with those that missed, the median p99 and the worst.

| Scenario | Before | Now |
|---|--:|--:|
| `lean-padding` | 10; 3.4 s; 3.9 s | 2; 2.6 s; 5.3 s |
| `lean-starve` | 5; 2.8 s; 3.9 s | 1; 2.3 s; 3.0 s |

Those figures are of a form that shortened the wait on every path. With it, all six seeds of `small-ambush` missed in one sweep and two in another, against about three before. So short paths keep the old rule, and three missed with that.
With the shorter timeout and five rounds, `lean-padding` still missed in 5 of 12. [Valleys with no censor](bug-t17-liars-on-thin-links.md#attempts-to-break-it) were no worse.

## What it cost

Correct authors that cannot get a reading for three slow rounds are dismissed sooner.

## What is left

On cellular delays the new liars still break promise 4 now and then, within its terms. [`lean-starve`](../../scenarios/known-issues/lean-starve.toml) and [`lean-padding`](../../scenarios/known-issues/lean-padding.toml) are expected failures.
Censors in every lane get three rounds, and their dismissal and the next election take over a second more. A liar can win that too.
The new liars have not been run on more than 31 nodes. One run of seven real nodes, with one liar of each kind and the usual delays, took 0.6 s.
