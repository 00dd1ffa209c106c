# Two gauges took each other's rows from one named pipe

An independent test of the gauges had two of one config follow a named pipe, each with its own `only`. Half of the rain vanished, with no gap and exit code 0.

**The cause.** A pipe gives each byte to one reader. A config refused only a shared spool or port, and only by its text.

**The fix.** A config with a shared named pipe is refused.

**What was weighed.** To hand one pipe's rows to several spools would be a feature, with a commit across them. To compare all inputs' inodes when the config is read would let one hung mount stop every gauge.

**What failed.** We also had each gauge lock its pipe or port. A further test showed that a logger which locks the pipe around its writes then hangs for ever, so that is undone. Gauges in two processes, or with two names for one pipe, still take each other's rows, which an expected failure shows.

**Test.** `two_gauges_do_not_take_each_others_rows_from_one_named_pipe` failed before.
