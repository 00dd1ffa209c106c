# Retired nodes' keys could forge what `verify` passed

## Who found it, and how it showed

An independent review of the code replaced all nodes, and logged a flood a year later. With the first nodes' keys it made evidence that left the flood out, and a time proof that logged it an hour sooner.
`verify` had the newest roster, and exited with 0. It was known already that such keys could forge a receipt within their own epoch.

## The cause

A closing bounded the *size* of an old seal's log, but a mark under that seal could claim any time and round. And nothing tied the several receipts of one proof to one log.

## The fix

1. A mark may speak of no later round than its seal, and no later time than its epoch's closing. Rust and Python both check that.
2. The review suggested only that, and it is not enough. A forged *start* of a stretch can have an honest time, and hold the gauge's true state from after the flood. So a stretch may not join an outdated seal to one of later nodes.
3. What is left is a forgery wholly within the old epoch. `verify` now asks a node for the receipt of that seal's last index, whose path gives the true root at that size. It exits with 0 if the roots agree, 1 if not, and 3 if no node answers.

| Option for the third | Why not |
|---|---|
| Put a consistency proof in each receipt | A receipt is made before its epoch ends |
| Doubt every seal from before any change of nodes | Adding one node would stop all old receipts from verifying offline |
| Doubt a seal only if all its signers have left | Retired keys and f present liars can seal together |
| Doubt it if at most f of its signers are still nodes | Chosen. Otherwise one correct node signed it |

The verifiers had also drifted apart. Python asked for no receipt of a gap from before the first mark, let a pack follow a number inside it, and had other codes of failure for crests.
The two put a round of 2^40 in different epochs, and both now refuse such a seal.

## What it costs, and what is left

After most nodes have been replaced, a true old file needs a node to exit with 0. Offline, it cannot be told from a forgery. At first Python's `Receipt.verify` still passed it, and left the question to `Roster.rests_on_retired_keys`. Nobody who follows the README would ask that, so it now raises `Unverified`.
A verifier that has only the old roster cannot know that any key has retired.
In one history the old nodes still serve and have sealed the receipt, and in the other a thief has. Its roster and its receipt are the same bytes in both.

We weighed having a node erase its key once it is released, and did not build it. The packaged service cannot write where its key is. A restore needs the keys of its archive's last roster, so operators keep copies anyway, and would lose the valley without them.
And in a trial, a node that had been removed was added again under its key and served, so erasing would make a mistaken removal final. Rosters that expire would stop old receipts from verifying.

## The tests

`crates/client/tests/false_histories.rs` has the three forgeries, and `cli/retired_keys.rs` replaces real nodes. `python/tests/test_agreement.py` has the drift, and `test_retired_keys.py` the kept receipt.
