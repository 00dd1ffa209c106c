# A node that had failed could not end while its standard error was blocked

## How it showed

Our own notes on [blocked messages](../decisions/blocked-messages.md) had left it open. A node whose standard error leads to a hung disk or a full socket stayed alive after an error, so nothing restarted it.

## The cause

Its diary has a thread of its own, but the last error is written by the main thread, which waited for ever.

## The fix

Once the node has stopped, a thread ends the process after 5 s, with the right exit code. To make standard error non-blocking would not help on a file, and would change it for every process that shares it.

## The test, and the cost

`a_node_that_fails_ends_though_nobody_reads_its_messages` failed before. A last message that cannot be written in 5 s is lost.
