# Half a row was signed at the start of a pipe, or joined to the next writer's

The first was a known issue. An independent test of the gauges found the second.

**How it showed.** Behind `cat /dev/ttyUSB0 |`, which may open the port within a row, `250` of `1.250` was signed. In a followed named pipe, a writer died after the `1` of `1.26`, the next wrote `1.27`, and 11.27 m was signed.

**The causes.** A pipe's first byte was taken for a row's first. And the gauge held a named pipe open as a writer too, so it never saw the last one go.

**The fix.** The spool remembers the form of the first number in a pipe's rows, once eight reads in a row have had the same. A new pipe's first row is set aside if it has only the end of that form.
With no such habit, it is set aside if the next row has come with it, and it fits as that row's decimals to within 2%.

A named pipe is opened for reading alone, and opened anew each time that its last writer has gone. A row that spans two writers is set aside whole, since its second part may be the rest of the first.

| Option, reasoned about | Against it |
|---|---|
| Set aside every first row, as on a port | `echo 1.25 \| tidewatch gauge` would log nothing |
| Hold the first row until the second has come | A flood would wait for a whole period |
| Set it aside whenever its form differs from the next row's | Loggers that drop trailing zeros write `2` and `2.5` |

**What it costs.** A true first row is set aside if the level fell from 10.00 to 9.99 between two pipes. So is a row that a script writes to a named pipe in two openings.

**What is left.** A logger that writes `250`, and one that writes `1.250` too early, give a new spool the same bytes. A writer that opens the named pipe before the gauge has seen the last one go leaves no trace either.

**Tests.** `source/tests/halves.rs`, and the former expected failure `a_row_whose_beginning_never_reached_the_gauge_is_not_signed`. All failed before.
