# A seal that one way out gave up stopped the next

Status: fixed, unless every signer of that seal is lost or silent again.

## Who found it, and how it showed

An independent test of [clients as witnesses](bug-clients-seals-were-not-heard.md) lost three disks of four, and took the way out from a stale fourth. An idle gauge kept a seal of the log that was given up.
Then two more disks were lost, and the other two held everything. The gauge showed its seal, a sound node turned to "Catching up: 28 of 399", and only a restore was left.

Reading that code again, we found a worse form. A wiped node knows of no seal, so it asked for any of its epoch, however long the valley had passed that round. Its peers' seal then contradicted the one that it had taken, and it stopped with "the log has forked".
A node with `trust_lost_journal` did so even beside a sound quorum.

## The cause

While the valley needed the way out, a node took any seal at once and passed it on. The way out goes on in the same rounds, so a seal does not say which log it is of.

## The fix

The seal's signers can say. One that still has its journal has come at least as far as each seal that it signed in this log, and its answer to a starting node names its height.
So a node now holds a shown seal, and drops it if the valley has passed its round, if it cannot follow the node's newest, or if such a signer has not come so far. A signer that has said that it is lost denies nothing, even once it is trusted.
The node takes the seal before it is trusted or goes on. A sound node takes it sooner, once all signers have said that they are lost. No message or record changes.

| Weighed | Why not |
|---|---|
| The way out skips rounds, as a dated restore does | It would tell all such seals apart. But all nodes must agree on the jump, and the way out has no authority to sign it |
| Nodes that saw a way out take no seal in that epoch | The node that takes it is the one whose disk was wiped. And true seals would go unheard too |
| Clients forget seals after some time | An outage can outlast any such time, and anyone can post a lost receipt's seal |

## What the first version got wrong

An independent test of it forked a real valley. A node knew who had been lost only from the answers since its own start. So a signer that had been trusted before that start passed for sound, and denied a true seal. After a restart it even did so to itself.
Now a node with `trust_lost_journal` denies nothing. Until a new seal ends the way out, it answers each greeting twice, first as lost and then as sound. Earlier releases go by the second answer, so no message changes.
The two tests `a_trusted_signer_denies_no_seal_…` show that. It rests on the line staying in the config until the node is healthy, as the steps say.

## What it costs

A signer that was put back as a whole machine denies a true seal. It still gives up its journal if the client reaches it, and then passes the seal on.
If all signers are lost a second time, the disks and the seal are just what a first loss leaves. The valley then stops, which is the safe reading, and [can be restored](bug-no-way-on-without-an-archive.md).

## The tests

The four tests in `crates/puppet/tests/executions/shown_seals.rs` failed before. The finder's case on real nodes now recovers, and its gauge logs the lost readings again.
