# Rules on log time

**Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).**

## The problem

Thirteen known issues at the gate had one cause. The log had no time, so the rules guessed what each gauge's clock had meant, with the help of the follower's own clock. That took 2,700 lines.
Their memory was a stored format with an archive file beside it, so an edit of one rule meant deleting the bookmark, which forgot every standing alert.
`verify` ran five generations of the rules to recognise older documents.

## The rules

A reading is classed by its date, its log time and its gauge's earlier readings. `flood.rs` asks whether a gauge is surely high, and `calm.rs` whether it is surely low. The worlds of
`crates/rules/tests/disorder` judge each design: six kinds of clock, three kinds of logger, with and without outages whose backlogs come in any order.

| Design | Lines | In 72,000 worlds | Why not |
|---|--:|---|---|
| The rules of 0.1.0 | 2,700 | 86 with an all-clear in a flood, and 5 answers of `clear` in one | |
| A pure set of readings | | 3,449 with `clear` in a flood | It drops a second tip, and files a new flood in the past when a clock is set back |
| Four classes, with windows on log time | 323 | 1 with `clear` in a flood, and 5 with an all-clear | Eleven stories lost their alerts. Frozen time added drizzle up. A reading that was a day old took 4.7 s |
| **Four classes, with windows on dates, in buckets** | 1,200, and 240 for the file | none of either | |

The two middle rows are from a first trial, on other seeds. The aim had been a few hundred lines. The chosen design is larger because it keeps the alerts that the short one lost, cites evidence, and bounds its work.
A reading costs 3 µs in order, and 23 µs if dates are scattered over four hours (`examples/cost.rs`, one run on a busy machine).

"Add the rules on log time, beside those that they replace" has a measurement that runs old and new in the same worlds. From seed 1,000,000:

| | 0.1.0 | Now |
|---|--:|--:|
| Of 249,361 floods, those with no `alert` | 2,556 | 619 |
| Of those, floods that the other rules do alert in | 1,984 | **47** |
| Calm answers that are `clear` | 42% | 44% |
| Calm answers that are `alert` | 8% | **16%** |

None of the 47 has a right clock, and the answer in each is `unknown`. In 26 the old rules were in a false alert already when the flood began. Those of the rest that were traced had tips within one
timestamp, or rain dated hours back, and the old rules reached the threshold by another count. The calm alerts grew most with loggers whose uploads overlap, and mostly at the cost of `unknown`.
With a right clock, a plain logger and no outage there are none.

Three changes came from that comparison, measured on 18,000 worlds:

| Change | Floods with no alert | Lost against 0.1.0 |
|---|--:|--:|
| Before | 296 | 16 |
| A repeat that is dated now counts, and a leap into the future counts as the log time that it took (measured together) | 164 | 7 |
| A leap into the past does too | 75 | 4 |

The last was left out, though it looks best. The worlds have no honest backfill between live readings. With it, yesterday's 0.9 m between two readings of 4.2 m is a rise of 3.3 m.

The first run on unseen seeds found two worlds whose agreement never had its all-clear. Each upload of one gauge cancelled the all-clear that another had just earned. Only a gauge that has itself just come down can now do that.

A gap first cast doubt on all that was dated before its log time. So an old file with one missing row had no all-clear, and no alert for its second flood. Trusting the gap's place among its gauge's numbers passed
72,000 worlds, and said `clear` in a flood in one of the next 72,000, where the gap had overtaken a reading. A gap now casts doubt only on readings that are dated near its log time. That passed those worlds, and 144,000 unseen ones.

## What a follower stores

| Option | Outcome |
|---|---|
| Which gauges are high and low, and read the last window again at each start | Built first. One world of 36,000 said `clear` in a flood after a restart, since "low" was kept and the doubts behind it were not. By arithmetic, a full valley would also read 1.3 GB at each start |
| Read the whole log at each start | Exact, but takes days. Only reasoned about |
| **What has been told in the bookmark, and all else in a cache** | A restart is exact. The cache needs no migration, since a miss only means reading again |

A miss has one path, whether it comes from an edit, an upgrade, a crash or a lost file. A stand-in serves the head from the bookmark alone, while another watch reads the log and then takes over.
"Low" is never handed on. A stand-in that has read nothing can take an old reading for a new one, if a wrong clock gave it the present time: 3 of 18,000 worlds did so. A follower that starts at the end has the same limit.

A reading's age needs an upper bound on the present. It is a log time, and the steady time since a nonce that this time is known to follow. Proving one takes some seconds, which would drop a relay at each restart.
Using the wall clock meanwhile was rejected, since a blackout both stops log time and sets clocks back. The bound is kept in the bookmark instead, and holds until the machine boots.

## Verifying documents

A document names the index at which its watch began, so `verify` runs the same pure function, and the verdict is exact. Only a document that names none can be `UNVERIFIED` after the log was read.
At first an old all-clear was refused if its reading was not its gauge's latest. On 72,000 disordered readings, that called 25 of 120 documents of 0.1.0 false. It must now also be dated before its own alert. Of 200 from another such run, 86 are verified, 114 `UNVERIFIED`, and none false.
Comparing lines of text refused a document that any XML library had rewritten. Elements are now compared, and all that could tell another parser something else is refused.

## Gates on other machines

The challenge is now the default, and with it no wall clock is consulted. The nonce is drawn only once the broker has accepted the connection, and the follower answers within 250 ms.
Before, the handshake and the wait for the next state came out of the state's life, and a gate 600 ms from its broker never heard `clear`.
Someone who relays both the challenge and the answer to another follower with the same secret and prefix still passes. The secret is all that names a follower.

## What is left

[A second look](breaking-the-gate.md) changed the rules further, and has the newer figures.

- After a reading out of order, no all-clear comes until the dates reach the present or log time has passed.
- The MQTT export sends one acknowledged message for each entry. At 60 ms and Mosquitto's default of 20 in flight, that was 140 entries a second.
