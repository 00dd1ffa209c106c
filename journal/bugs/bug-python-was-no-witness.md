# A Python client let nodes forget its own receipt

## Who found it, and how it showed

We listed it when [gauges and followers became witnesses](../../docs/storage.md#the-fault-model). Whole machines were put back from images, and a Python program that held a receipt from after the images then submitted another reading. It got a receipt from a log that lacked the first.

## The cause

A node that has just started names its newest round in each answer, so that a client can show it a later seal. The Python package ignored that header, and kept no seal.

## The fix

A `Roster` keeps the newest seal that has verified under it, which includes those of kept receipts that a program checks. A client shows that seal to a node that names an earlier round of the same epoch, or shows the epoch's closing. The node alone decides whether that proves a forgotten vote.

The seal is kept in the roster and not in the client, since programs make a client for each thread, or each call. It is posted from a thread of its own, so that a liar who always asks for it delays no reading.

An independent test of this fix still got a fork under `watch` and `follow`. A node holds their requests until the fork's first seal, and so its header too. So a client that fails to reach a node now knocks there until it answers, [as followers do](bug-witnesses-too-late-or-forgetful.md), for up to a minute after its own last try.

## What it costs, and what is left

There is at most one more request in 0.5 s to a node that asks. A program that has asked nothing since the outage began is no witness. Nor is one that has restarted, unless it verifies its last receipt first.

## The test

`test_nodes_that_have_forgotten_a_clients_receipt_are_shown_it` failed without the change. Its first version started all four nodes, which then stopped for an operator where they had forked. That raced against their 2 s, so the kept version starts only two. `test_a_client_that_has_met_an_outage_is_a_witness_with_no_further_request` failed without the knocks.
