# An archive's silence is no answer

## The problem

[Live work needs no archive](live-work-needs-no-archive.md) gave each question to the archives a time limit, and then took a fixed answer. Each of the three answers was wrong for somebody:

| The question | What silence counted as | What that did |
|---|---|---|
| Is this row saved? | Perhaps, so it went to `skipped` | [It lost 45 of 70 rows of a flood](../bugs/bug-old-copy-skips-its-new-rows.md) |
| Which of this file's rows are logged? | None | [It logged 300 rows twice, with an alert](../bugs/bug-new-spool-logs-its-file-again-without-archives.md) |
| Has another entry this number? | Yes | [Firmware logged a reading twice](../bugs/bug-firmware-signs-again-without-archives.md) |

The rule that they had missed is that only the rows in question wait, and they wait until there is an answer. The spool already had a place for rows that nothing waits for, and a look-up for them.

## Which rows are in question

The options were judged from the code, and only the last was built.

| Option | Verdict |
|---|---|
| The sensor's latest date, from its sealed state | The tester proposed it, but the state has no date |
| Renumber if the log is beyond all that the spool has given | It misses a copy that gives more numbers than it has missed. It is kept as further evidence |
| All rows that are over five minutes old | A slow gauge's newest row would wait, and its flood with it |
| **All rows that are older than the retention** | Nodes keep what is newer, so it cannot be among what they have dropped. The log's clock counts if the gateway's is behind |

Nodes that have all been emptied can lack newer entries too. A row from before the start of a spool that is not shown to be a copy therefore waits whatever its date.

In the tester's runs the log has 70 of 70 new rows, and 301 readings for 301 rows.

## What I tried for the gauge's other losses, and gave up

**Autumn's repeated hour.** I took a local time for whichever of its two instants kept the pace of the two rows before it. One lost row at 15 minutes then gave four false times, and overlapping messages gave rain in the wrong hour, which an existing test found. A false time is worse than a gap, so I took it out again.

**A correction that is taken back.** A download that has new rows is newer than the correction, so its value could be signed again. But the next download would then undo every correction that an owner has given in a file of its own. I did not build it.

**999 mm.** To take it for true beside 998 would sign a drowned sensor's code as a low river. I did not build it.

`crates/gauge/src` grew by this work, though the path to `skipped` and the special case for a message's header are gone. Most of the growth is the turns at a Modbus gateway, the look back for the newest reading, and tests.
