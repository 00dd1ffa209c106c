# Two gauges took each other's rows from one named pipe

An independent test of the gauges had two of one config follow a named pipe, each with its own `only`. Half of the rain vanished, with no gap and exit code 0.

**The cause.** A pipe gives each byte to one reader. A config refused only a shared spool or port, and only by its text.

**The fix.** A config with a shared named pipe is refused. And a gauge locks each named pipe or port that it opens, so a second one says so and takes nothing, whatever its process or its name for it.

**What was weighed.** To hand one pipe's rows to several spools would be a feature, with a commit across them. To compare all inputs' inodes when the config is read would let one hung mount stop every gauge.

**What it costs.** A dry run on the pipe or port of a running gauge is now turned away. Standard input is not locked.

**Test.** `two_gauges_do_not_take_each_others_rows_from_one_named_pipe` failed before.
