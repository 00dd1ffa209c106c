# One unreadable sector stopped a node at every start

Status: fixed for the log, the checkpoint and the journal's head.

## How it showed

An independent test of the store made one sector unreadable until written, in a block that two pieces share. The node found it, failed to mend it, and exited, in four starts of four. The same in one copy of a register kept it from starting.

## The cause

To write a part of a block, the kernel first reads the rest.

## The fix

If a write to a volume or a register fails, and a block at either of its ends fails two reads, that block is written as zeros and the write is made again. What shared the block has a checksum and a copy elsewhere, so it is mended in turn.
Our first version cleared a file's last block only up to the file's end. It passed our model of a drive, and failed on real ext4, which reads even that block first. The model now does too.
The journal's segments are left out on purpose. A read error may pass, and nobody can give back a vote.

## What it costs

Nothing until a write fails. A neighbouring piece is then fetched too.

## The test

`an_unreadable_block_of_the_log_or_of_a_register_is_written_anew` tries each block in turn, and failed before.
