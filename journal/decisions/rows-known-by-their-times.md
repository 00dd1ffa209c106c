# Knowing a row by its time

## The problem

The gauge took rows without times from any input, and promised to log each once and never to date an old one as new. To keep that, it guessed.
It judged a file by its inode, its times, its first and last bytes and how alike its rows were. It judged a broker by packet identifiers, their jumps, and `$SYS/broker/uptime`.

Each fix added a guess, and the next search found a history that gave the same bytes. At `8bd0aed1`, 14 of the gauge's 30 known ways to lose, double or misdate a row had this one cause.
Nearly every entry ended with the same advice: have the logger write times.

## The decision

A stored row has its own time, and is known by time, kind and value. A row without a time is only taken live. The spool already stored a dated value once, so the sources need only read enough.

### Files

| Option | Result |
|---|---|
| No cursor: read everything at each change | Exact, but a change costs as much as the last line of the table below |
| Keep the old follower, and only refuse rows without times | Not built. It keeps 1,400 lines whose only job is those rows |
| **A hash of the bytes read, and a list of finished files** | Chosen. Any file that begins with those bytes goes on from there, and any other is read whole |

Rotated files are ordered by their first rows' times. That removed all that told counts that run up from counts that run down, and made a clock that is set back harmless.
The model of a logger (400 seeds of rotations, copies, links, zeros and kills) passes with dated rows, and no longer needs its two excuses for histories that looked alike.
Four real gauges under 106 rotations, rewrites in place and kills logged 2,421 rows exactly and in order.

A year of rows at one every 2 s is 15.8 million, in 268 MB. The spool remembers only the newest 4.7 million. Each case ran once on one busy core, into a spool on disk with no valley:

| The file | Seconds | Rows stored |
|---|--:|--:|
| is read for the first time | 174 | all |
| is unchanged at a start | 0.33 | 0 |
| is replaced by a copy with one more row | 0.33 | 1 |
| loses its first row and gains one, and so is read again | 66 | 1 |

At first the new row waited for that last minute. [The check](#what-an-independent-check-found) ended that for a followed file.

Rows from before the spool's memory used to be named one by one and copied to `skipped`. For a file that is read again they are millions, and the file keeps them, so only the first is named.

### Pipes

Bytes that one look counts came after the look before it. That bounds each byte's wait with no file times, however far the gauge is behind, in 60 lines without I/O.
A first idea, "late unless the pipe was seen empty within 10 s", would have refused a fast writer that never lets the pipe run dry.
The last look used to be kept in shared memory for a gauge that follows a kill. It now rides on each commit. So a row that comes between a kill and the next start is skipped if the pipe had been silent for 10 s.

### Brokers

The guide publishes `1.42` with no declaration, and that should go on working.

| Option | Why not |
|---|---|
| Demand `time.format = "arrival"`, and keep no session under it | It breaks the guide's use. Each restart needs a gap, and what was missed is gone instead of kept in `skipped` |
| Call the queue empty once a ping comes back with no message before it | A broker that meters out its queue would pass an old level as new. This was not tried on such a broker |
| A second connection with no session, for rows without times | The two streams must be paired, and a shared subscription splits them |
| **A new label for each connection's subscription** | Chosen. A queued message has the old label or none. Three restarts at Mosquitto with nothing missed left no gap |

A broker might label a message only when it sends it. So the first late message ends the trust in labels, and the session is emptied and begun anew. Its gap is due anyway.
MQTT 3.1.1 has no labels, so there a gauge whose messages have no times begins a new session at each start.

A broker's crash or full queue is no longer guessed from identifiers. The hole in the rows' times shows it.
An absence at QoS 0 used to leave a gap only for rain, and so lost a crest in silence. It now leaves one for any row.

## What it gained

| | Lines gone | Lines come |
|---|--:|--:|
| Source of `gauge` and `mqtt` | 3,695 | 1,513 |
| Their unit tests | 1,465 | 366 |
| Tests of the program | 657 | 486 |

The price is that files and named pipes need times, and that rows without times which come while the gauge is away reach `skipped` and not the log.

## Wrong guesses

- Files with no row yet were sorted first, since their time was unknown. A logger that went on in a freshly rotated file then had that row logged before older ones, in 2 of 400 seeds. The first guess at the cause was a power cut's zeros, and mending that changed nothing. They are now sorted last.
- "The session is new" was read from the last connection alone. The gauge falls back to MQTT 3.1.1 only on its third connection, by which time the broker has a session, so the first live message was skipped. What counts is a session that has never had a topic.
- The test of a paused gauge failed once, when a row that was written just after `SIGSTOP` was signed. A signal does not stop all threads at once, so the test now waits until it has.

## What an independent check found

Each case ran on four real nodes, before and after its fix.

| Case | Before | After | Why it was missed |
|---|---|---|---|
| 21 undated messages a second, through a window of 20 at NATS and a round trip of 2 s | Signed as new when up to 33 s old | None over 5 s old, and gaps for the rest | Each wait was bounded, and their sum was not. Mosquitto 2.0.11 built no such queue, under either version |
| Rows wait 13 s in a pseudo-terminal for a gauge's first start | Both signed as new | Skipped behind a gap | Only pipes were known to keep bytes for a reader that is yet to come |
| 800 rows wait 13 s in one while the gauge is paused | 391 signed as new | None | A terminal counts only its first 4 KiB, so the rest seemed to come later |
| A relay begins with `250`, and gives `1.251` 2 s later | 250 m signed | Skipped | The next row was looked for only in the same read |
| A followed file of 1.5 million rows loses its first and gains one | The new row waits 9.8 s | 0.5 s | It was known |
| An old copy of a counter's spool starts in an outage | 31 mm signed for 2 | A gap | It was known, and thought to need holding rows back |

**Brokers.** A ping's answer shows an empty queue if the broker's window had room, but no broker tells its window. To demand that no message is on its way would refuse any quick stream over a slow link, and to assume a window of ten would miss brokers that are set to one. So the gauge takes the widest that it has seen, and holds its acknowledgements back for a second if that shows nothing. With half a second, its model refused an honest stream. Ten messages a second over a round trip of 0.6 s were all signed, 450 each at Mosquitto and NATS.

**Long files.** To skip the parts that are unchanged would need proof that the decoder's state is the same in them. Reading the end first needs none, since everything is still read afterwards. The place is found by a digest of its last 256 bytes, and is used only if the rows before it decode alike under the old header and the new.

**Old copies.** The step that may be stale is the first after a start, and the log shows that by refusing its number. Nothing has to be held back.

The check also restored the pinned hash of the spool's format, which still holds, and the tests of gaps for missed downloads and for zeros, and of an `only` that matches nothing.

## What is left

- `echo 250` and a relay that starts within `1.250` give the same bytes, as do a port's whole first number and the end of one. A port's is skipped. A pipe's is signed unless a next row within 3 s shows the cut, since a script that starts a gauge for each reading would otherwise lose every flood. A name or a time in the row settles both.
- A correction that is taken back gives the same rows as an old download. To log it would have every new reading of a file with both values log them again.
- With no room on the disk, a port's rows have only memory, and a reboot takes them. To send them unstored could sign one number twice.
- An old copy of a spool that starts in an outage still signs a counter's stale step if that lies behind more rows than the copy has missed, since its number is then free.

## Finer points

- The gauge goes on behind the bytes that it has read while those stay the same, and otherwise reads the file again. In a followed file of over 1 MB, new rows go first if the header and the last rows before them are unchanged. Rotated files are read in the order of their first rows' times.
- A message without a time counts as live if its session is new, or if MQTT 5 labels it with the present connection's subscription. Where neither holds, the gauge empties the session and begins a new one, behind a gap.
- Among the lines of `skip_lines`, an undated row is set aside if an earlier input had text there.
- A gauge locks its named pipe or port, since a second reader would take rows away.
