# Ten jobs, from the manual alone

## The problem

An earlier trial of a flood authority's ten jobs found that only two went smoothly. What they lacked was then built, but every test of it was written by whoever knew the code.
So a model that had seen no source, test or journal did the jobs again at `197bc41e`. It read the README, `docs/`, `--help`, and the examples, service files and Python README that those link to.
A second model then tried [the rewritten manual](#the-second-reading). **No person has tried either.** A model reads every page first and makes other mistakes than an engineer would.

All ran as real processes on loopback, with Mosquitto, libcoap, Prometheus, SQLite and Chromium. The README's `cargo install` worked from a git URL, in 11.5 minutes on a crowded machine.
Most jobs used another release build of that commit meanwhile.

## The verdicts

| Job | Verdict | What happened |
|---|---|---|
| 1. Seven named nodes, with monitoring | Done, with trips | Following the installation to the letter gave a roster with no authority. Nodes' names appeared neither in `status` nor on the page |
| 2. TOA5, CSV, MQTT and CoAP | **A wrong result** | A second TOA5 download signed a false gap. British and German spreadsheets' files and JSON worked once declared, and the messages said how. No page said how to make CoAP's `entry.bin` |
| 3. A gate, a siren and a CAP alert | Smooth by command | All four documents verified. Python could watch gauges only by id, and no page said how it should ask a gate, so no gate was driven from it |
| 4. Last night's crest, and silent gauges | **A misleading result** | At 18:55 the manual's line for last night gave a crest of 1.0 m, where that night's was 4.2 m. The page had it right, and `gauges` was smooth |
| 5. SQLite and a dashboard | Done, with a trip | No page said how, but CSV imports as it is. All 40 of the dashboard's queries gave data in Prometheus. Grafana was not to be had |
| 6. Revoke, enrol, grow to 13, replace and move | Smooth | Each `apply` took 0.2 to 0.6 s, and the siren stayed `clear` through all five. A revoked gauge was not told that it was revoked |
| 7. Archives, a full disk, a restore and an upgrade | Smooth | All 334 rows crossed the upgrade from 0.1.0, once each. A retention was put in force, but nothing was old enough to drop |
| 8. A siren without a quorum | Smooth | With four of seven nodes stopped, it sounded about a second after the reading. No link was cut |
| 9. TLS, tokens, the operators' listener and the package | **Stuck twice** | `roster apply` waited in silence, and strict Python refused the guide's CA. The package was built and unpacked, not installed. systemd rates its units 1.7 to 2.1 |
| 10. Evidence for an inquiry | Done, with a loss | It verified with no network, and failed with one entry removed. A second `evidence` replaced the first file without a word |

The cause of the silence in job 9 was found only after reading the source.

## What was mended

| Trip | Cause | Mend |
|---|---|---|
| The false gap | The last download's header still held, and the logger's serial number stood in a value's column. So the line was a bad row, and that counts as lost rain. The example's values are in other columns | The line `TOA5` is recognised first |
| The wrong night | A time of day was the last that had come, so the span ran into tomorrow | Two times of day are refused while their span is under way, with both ways to ask |
| Evidence replaced | The runbook always writes `night.json` | An existing file is refused |
| A silent `apply` | It had no token, and gave its reasons only after 60 s | It names the nodes and their reasons after 3 s |
| One change for each node that gets TLS | No node with a new address counted as ready | One that answers at its new URL does. A new UDP address still cannot be tried |
| The CA | It had no key usage, which Python demands by default from 3.13 on | The recipe adds it, and the Python test is strict |
| Nameless nodes and gauges | | `status` and the page name nodes, and Python takes gauges' names |
| "Serving. 0 of 4 nodes are voting, and 3 are needed" | The log's line is written with no roll call | It leaves such a count out |

The manual got the missing steps, and [a tutorial](../../docs/tutorial.md) whose commands a test runs.

**Options that were dropped.** "The last night that has ended" would be right at 19:00, and would show the night before at 03:00 in a flood. No choice is safe at both times.
The TOA5 mend could have covered any title with a number in a value's column. But the tail of a row that was cut looks the same, and its rain would then be lost with no gap. Such files still need `skip_lines`.

**A wrong guess.** Reading each example twice was expected to show the TOA5 fault. It showed nothing, for the reason in the table.

## The second reading

The manual was rewritten after that trial. Another model, which had seen no source or journal and not the first verdicts, then used it with a release build of `840d67d3`. It had been told the project's promises and which jobs to do.
It read the guides, the changelog, Python's README, `--help`, the examples and the service files. Where a page has a block of commands, a script ran that very text.
The TLS valley had seven nodes at `10.0.0.x` in a network namespace, and nftables cut its stretch off. The machine ran no systemd, so the package's steps were done by hand in folders, and no service was started.

| Job | Verdict | What happened |
|---|---|---|
| The tutorial | Smooth | 15 s |
| Install with 2 of 3 holders | Done, with a trip | A holder who had only the change was told "unsound roster". No page said to bring the roster |
| TLS and tokens | **Stuck** | By the guide, `roster apply` got 401 from all seven nodes. The recipe's files were also unreadable for a service's user, and no page said how a service gets its CA |
| A logger's file, in TOA5 and CSV | Smooth | |
| A light gate, cut off | Done, with trips | It said `alert (not saved)` when asked 4 s after the reading. With no node in reach at its start, it had said "the follower has no such rule". `--node` took no name |
| Last night's crest, and evidence | Done, with a trip | At 20:00 the runbook's line is refused, with the cure in the message. The file verified under the first roster |
| The runbook | Done, with trips | On the TLS guide's config, `status` gets 403 from every node. It had no word on `alert (not saved)` or "No warning levels" |
| Revoke, replace, grow and move | Smooth | |
| Two archives and a retention | Done, with trips | Three commands lacked `--roster`. Nothing was old enough to drop |
| Every disk lost | **Both archives were then refused as forged** | The nodes came back. A second try, with a reading each second, did not show it |
| Upgrade from 0.1.0 | Smooth | The old gate blames "older" nodes until its follower is upgraded, which the changelog now says |
| Python | Done, with a trip | A gauge's name gave a `TypeError`, as in the first trial, whose mend had not reached this build |

**Why no test saw the TLS fault.** A client sends its token over plain HTTP only to loopback, where every test of the move runs, and where the first trial ran.
Leaving `apply`'s two paths open would have let the change through, but followers would still be shut out until it came. So the guide now turns tokens on last, and that order worked at `10.0.0.x`.

**Why no test saw the archives' fault.** A segment keeps whichever seal was newest when it was written. A restore closes the epoch one round after the archive's last mark, so any later seal contradicts it.
A resting valley seals further rounds of the same log, and a busy one grows during the copy. The one test that read its archive afterwards copied straight after a reading, and the made-up logs are sealed at their last mark.
Under a retention, that would have cut the valley off from its only copies of old history.

| Option | Verdict |
|---|---|
| Close the epoch after the archive's seal | Not built. It mends only a resting valley, and only the archive that was used |
| Write the last segments again under the closing | Not built. Objects are written once, and a bucket may forbid removals |
| **Accept such a seal for a tree that ends before the closing's order** | Retired keys could already seal any such tree in an earlier round. Lost receipts and longer archives are still refused |

An archive that ends in the middle of a round is longer than what is restored from it. That takes a copier that stopped just after a whole segment, and was not tried.

**Wrong guesses.** The archives' fault was first put down to a change of the roster at the archive's very end, which was chance. A margin of 0 with all nodes healthy was expected to page falsely in a resting valley.
In valleys of 4 and 7 it was right within 30 s, and stayed so for three minutes. One run failed because the reader piped `yes` into `roster sign`, which rightly wants a terminal.

## What is left

- `history` needs its gauges named, so no one command gives the whole valley's crest.
- Prometheus's targets do not follow the roster, and a running `gauge` does not take up a new key file.
- A TOA5 file with no declaration gets one complaint for each row, and none of them says TOA5.
- `verify` cannot read CoAP's receipt, and says only that it is not UTF-8.
- During a restore, `roster sign` names `roster apply` as the next step, where it is `restore node`. A change does not say what it is for, so only `restore propose` and the guide warn of that.
- After a change of the roster, rounds are shown with 13 digits.
- With an operators' listener, no one command shows all nodes unless it is given every address.
- `archive export` takes only whole times in UTC, where `history` takes `12h` too.

## A crowd that asks for dropped history

The audit found these two, in the part of job 7 that the trial had not reached. In a test with six requests of 64 dropped entries, five got 503. So did 20 of 24 requests for an archive's pieces. Now none does.

- **A node said that it was not ready.** The first guess was the limit of 32 loans for one read. The cause was that only 64 entries in all could wait for the archives, each with a task of its own.
  They now wait in the scanner's table, which their clients already bound, and four borrowers take them up by address. A reading in a piece that has been borrowed needs no search of the archives, since only a gap can overlap earlier entries.
- **An archive said that it was too busy** while four segments were being read, and a node took that for a fault. Readers now queue.

Neither was timed. Among 4,000 gauges each of one gauge's entries is in a piece of its own, and still takes a search.
