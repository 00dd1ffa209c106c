# A1. One liar kept a gate `clear` for a minute after a flood was saved

Status: fixed.

## How it showed

Of four nodes one lied and one was down. The gauge held a receipt for 4 m that `verify` accepted. The follower, with a quorum of witnesses, never said STALE, and `gate` said `clear` for 63 s, where 5 s are promised.
The documents admitted a second case: above 24 nodes the default witnesses were a sample, in which correct nodes that get seals late count with the liars.

## The cause

The liar kept its votes for seals to itself. So it alone completed each seal, and could give receipts, while it let the others have one old seal every 2 s. The follower took any newer seal as proof that a witness was level.
But the correct node that two quorums share has only *voted* for the newest seal, and need not *hold* it. `/v1/fresh` told only what it held.

A sample cannot mend the second case. When two thirds answer and show new seals, the rest may be dead. Or they may be the only correct signers of the newest seal, while a third lie and a third are kept behind.
And an attacker who watches the traffic can pick the very nodes of a sample to keep behind.

## The fix

- A witness also signs `voted`, the newest round that it has voted to seal, and vouches for a moment only once it shows a seal that covers its votes of that moment. A liar that overstates it only takes itself out.
- The default is a quorum of witnesses at every size. A sample has to be asked for, with `--witnesses`.
- The new answer is at `/v2/fresh`, under its own tag. `/v1/fresh` keeps its format, and the node holds that answer back until its seal covers its votes. So old followers work with new nodes, and are safe from this liar
  as far as their sample goes. A new client of old nodes says that they are older.
- A node calls itself `stale` once a round has waited 5 s for its seal, though older seals keep coming.

The commands that ask only once are under [K6](bug-k6-old-end-of-the-log.md).

## The test

`late_seals.rs` of the `cli` tests is the first case, on real nodes, and passes. `blinding.rs` has 64 scripted nodes: `liars_cannot_stand_in_for_nodes_that_vote_in_time_and_get_seals_late` and
`liars_and_nodes_that_get_seals_late_cannot_stand_in_for_the_rest`. Each failed with its part of the fix taken out, as did the node's tests of `/v1/fresh` and of `stale`. `mutants/answers.toml` has those edits.

## Attempts to break it

A second reader (a model) reviewed the first form of the fix, which had only `voted`, and found these. All are mended above, but for the first, which is mended here.

- The node published `voted` after its step, but a vote can leave in the middle of one, and the rest of the step may wait for the disk. It is now published before the vote is queued, and every puppet execution asserts so. This was found by reading.
- It had changed what `/v1/fresh` signs under the same tag, so every old follower said STALE, and every gate `unknown`. A follower of `01c2cc0` now said `fresh` on four new nodes, and a new one named the old nodes' version.
- The nodes that were being starved of seals called themselves healthy.

On 100 real nodes and four cores, a default follower of a quiet valley was fresh throughout, but for under a second after 33 nodes were killed at once. Nothing was run on 1,000 nodes.

A second reader then found no way, by reading, to have an old seal vouched for. With `voted` ignored, `late_seals.rs` failed with a gate `clear` for 69 s, so it is as strict now that its gauges keep their own count.
`ShowsWhatTheNextNodeHas` and the other lies of `liar.rs` are still signed, and so still count as answers. `api/read.rs` checks both forms of the answer.
The older tests of `blinding.rs` had moved to a quorum with the default, which left the sample untested against liars. Four tests now run them with a sample too.

A follower of five nodes out of seven, at 20% loss under four gauges that each sent up to 100 readings a second, never said STALE. Among 100 real nodes it stayed fresh for 40 s at 1 Mbit/s, and was often stale at 512 kbit/s,
where `01c2cc0` and a sample stayed fresh. The README had not told of that cost, and now does.

## What it cost

Above 24 nodes a follower asks far more witnesses: 84 of 100 where it asked about 23, which was 41 kB/s before TCP's headers. By arithmetic it asks 834 of 1,000 where it asked 27, and needs about 5.9 Mbit/s on a dry day
where it needed 0.22. Each follower then holds a connection to most nodes, and 4,000 followers would cost each node 3,300 requests a second where they cost 110. A follower whose link cannot carry that says so, and its gate
hears `unknown`. It also needs a quorum within its own reach. There is one new path and one new tag.
