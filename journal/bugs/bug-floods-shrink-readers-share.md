# A flood from many addresses shrank the share of followers

**Found by** an independent review of the documents' caveats.

## How it showed, and the cause

Strangers at 300 addresses kept a private log's node busy at `/v1/lag`. A reader with a token then got 97 answers a second. The node shared its time by address, and closed such a reader as readily as a stranger, though it had just checked its token.

## The fix

A connection that has read with a good token or certificate has a flow of its own. Those flows together weigh as much as all addresses. The same reader then got 26,800 answers a second, in one run each of a debug build on four busy cores.
To give each reader that weight would let one stolen token, used from many addresses, crowd out gauges. For the same reason readers are spared from closing only as expected gauges are, within half of the free places.

## What it costs, and what is left

While both strangers and readers keep a node busy, a gauge's share is at worst halved.
On a public log nothing tells a follower from a stranger, who can send the very same requests. `known_issue_a_reader_of_a_public_log_outlasts_strangers` shows that.

## Test

`limits::a_reader_with_a_token_outlasts_strangers_with_any_number_of_addresses`. The expected failure is the same trial with no login. The share of time has no test, since it would depend on the machine's load.
