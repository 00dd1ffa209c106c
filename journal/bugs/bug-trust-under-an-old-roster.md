# The way out of lost journals forked the log if a node's roster was old

**Found by** an independent test of the operator's tools, on real nodes and with no liar.

## How it showed

- A pilot of four had grown to ten. Three of the first four lost their disks and were trusted, as the guide says. They were a quorum of the first roster, and began the log again at index 0. Two receipts verified for one number.
- Two nodes took their trust under the first roster, which named no archive. They then learned of the changes, arrived as sound, and went on without a flood that both archives held.

## The causes

A node's roster file stays as it was installed, and the changes are in its data folder. So a node that loses its disk goes back to the first epoch. An ordinary lost node cannot harm that epoch, but a trusted one can.
Its peers would have shown it the changes, but later than the 3 s after which it trusts itself. On a private log they never could, since that request needed a token, which nodes lack.
And a trusted journal looks like one that was never lost, so it counted as sound in every later epoch.

## Options

| Option | Verdict |
|---|---|
| Tell the operator to give the newest roster | Done, but a missed step must not fork the log |
| Nodes rewrite their roster's file | The packaged service may not write there |
| Wait longer before trusting | The peers may be down for any time |
| **Note the newest epoch beside the stamps, and put the trust off while the roster is older** | Chosen. It needs no peer |
| **Put it off while datagrams come that do not authenticate** | Chosen, for machines that were lost whole. Anybody can send those, but gains only a delay that the status names |

## The fix

Besides those two, trust outlasts a restart or an epoch only once a quorum has answered the node. A change that is in force proves itself, so handing one in needs no login.

## What it costs, and what is left

A node writes up to three small files at each change. The way out waits until 10 s after the last strange datagram, so a node with a wrong roster must be stopped first. Strangers can have a private node check a change, as they can a seal.
Nodes that have lost their whole machines, are given an old roster, and hear no later node or archive, see just what they would if there had been no change.

## Tests

The three in `cli/old_trust.rs` failed on the old program.

At first every journal from an earlier epoch counted as lost while the setting was on, since we took that to be harmless. An independent test showed that it stopped a restore, and a change whose newcomers had copied the line.
Only trust that was really taken is now withheld. `a_restored_node_keeps_its_journal_though_the_line_of_trust_is_left_in_its_config` failed before that.
