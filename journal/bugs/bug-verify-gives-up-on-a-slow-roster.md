# `verify` passed a forgery if the next roster was slow to fetch

**Found by** an independent test of [the last fix](bug-verify-trusts-an-old-roster.md). On 256 kbit/s a change of 245 kB outlasted the 5 s that `verify` gave it, and a receipt that retired keys had forged was `verified`.

## The cause

One limit covered both the question and the download, and its end was read as "there is no later roster". So was a download that failed. What the nodes had said was thrown away.

## Options

| Option | Verdict |
|---|---|
| A longer limit | Some link is always thinner, and each use with no node in reach would wait for it |
| Refuse once any node names a later epoch | One liar could fail every verification |
| Refuse once more than f do | After three of four nodes are replaced, only one is left to say so |
| **Refuse once any does, unless a quorum denies it** | Chosen. A quorum that serves under this roster has not ended it |

## The fix

`roster::newest_within` notes the roster that each node names. While one of those is lacking it waits a minute more. If it is still lacking, and no quorum has denied it, everything is `UNVERIFIED`, with the exit code 3.
That also covers a verifier whose own last change was undone by a restore, since the nodes then name a roster that it cannot reach.

We also found that an alert's last line said `verified` though its seals were in doubt and the exit code was 3. It now says `UNVERIFIED`.

## What it costs

While fewer than a quorum of correct nodes answer, one liar can make `verify` wait 65 s and exit with 3. `--offline` is as it was, and so is a run that reaches no node.

## What is left

- A verifier that hears of no later roster has nothing to go by. `Receipt.verify` in Python asks nobody.
- A forger who answers at a quorum of the old addresses makes a slow, true node look just like one liar.
- Other commands and Python's client take the first answer that verifies, and fetch changes from whichever node names them. A forger must answer at an old address to reach them at all, and can then be the first that is asked.
  So to remember a failed download would not protect them. Only a poll of a quorum before each read would, and they must read in an outage.

## Tests

In `cli/retired_keys.rs`, `a_later_roster_that_is_slow_to_fetch_is_waited_for` and `nothing_is_verified_while_a_later_roster_cannot_be_fetched` failed on the old program. They delay or refuse the download in front of real nodes.
`one_liar_that_tells_of_a_later_roster_keeps_nothing_from_being_verified` guards the other side.
