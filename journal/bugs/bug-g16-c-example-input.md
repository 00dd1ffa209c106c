# G16. The C example signed what was no level

Status: fixed.

## How it showed

`gauge.c` signed `NAN` and a blank line as a level of 0, and `1.25` as 1 mm. It also took no lock on its spool, so two gauges could sign one number.

## The cause

It read each line with `fgets` and `atoi`.

## The fix

Only a whole line with a whole number of millimetres is signed. Any other is skipped with its reason, and the exit code is then 1. A blank line is passed over. A line may end in a carriage return.
A file's last line needs no newline, but a pipe's is taken to be cut short. The gauge locks its spool.

## The test

`crates/firmware-c/check` gives it `NAN`, a blank line, `1.25`, a number past 32 bits, a line of 40 digits, `1010` with a carriage return, and half a line, and reads the log of real nodes.
The example of `01c2cc0` logged 0, 0, 1, 1, 0, 5, 1010 and 10 for that. It now logs 1010 alone. The check also has a file with no last newline, and a spool that is locked.

## Attempts to break it

The first fix had no test, and did not survive that input. It logged 5, which is the end of the long line, and skipped the true 1010. By reading, it also skipped a file's last line if that had no newline,
exited with 0 all the same, and sent nothing while it waited for the rest of a line.

A second reader (a model) gave it twelve more lines against real nodes, among them `0x10`, `1e3`, `1,5`, `5 5`, a lone minus, a zero byte between digits, and numbers at and past 32 bits. It logged only `+5` and `-2147483648`, which is right.

## What it cost

Nothing.
