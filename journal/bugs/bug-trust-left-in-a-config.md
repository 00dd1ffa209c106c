# A `trust_lost_journal` that was left in a config hid the next loss

## How it showed

An independent review of the documents' caveats pointed it out. The operator is told to remove the line, and only a warning reminded them. With it left in, a node that lost its disk months later trusted itself after 3 s,
before anyone had brought up the nodes that held the newest readings. It also ignored any certificate that showed its journal to be old.

## The cause

The setting was read at each start, and nothing recorded that it had done its work.

## The fix

Once a node with the setting serves on a sound journal, its [stamps](bug-old-folders-fork-the-log.md) say so. Those outside the folder outlast a wipe. Later starts ignore the line and warn, until one start has been made without it.

To spend it at the very first start was weighed. But a start can fail on a busy port, or stop to adopt a snapshot, and the way out itself tells the operator to start a trusted node again if it has stopped.
A command in place of the setting would have broken the documented steps.

## The test

`trust_that_is_left_in_a_config_does_not_hide_the_next_loss` fails on the earlier program.

## What it costs, and what is left

An operator who left the line in needs one more restart at the next loss. A new machine that is given an old config with the line in it has no stamp, and cannot tell that from a new order.
A trusted node can still vote twice, [as no design can prevent](bug-s6-way-out-of-lost-journals.md#what-is-left).
