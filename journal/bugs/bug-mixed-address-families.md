# A roster that mixed IPv4 and IPv6 passed its check

**Found by** an independent trial of networks. The one node with an IPv6 address never joined, and nothing said why.

## The cause

A node has one socket, at its own address, and that sends only within its family. The failure looks like any lost datagram. Each address was checked alone.

## Options

| Option | Verdict |
|---|---|
| Refuse the mix wherever a roster is read | Old rosters must verify for ever, and the mix does work if every node listens at `[::]` on a machine with both kinds |
| Have nodes move to `[::]` by themselves | It overrides where the operator has them listen, and still fails in silence on a machine with one kind |
| Refuse changes that bring a mix | A valley could then never move to IPv6 |
| **Refuse it in `assemble`, and in `check` of a first roster** | Chosen. Holders are told of a change that brings a mix, and `apply` [tries whether the nodes reach each other](bug-mistyped-addresses-stop-the-valley.md) |

## What it costs

`roster check` fails for a valley that has run on a mixed first roster by listening at `[::]`. Its nodes and clients go on.

## Test

`other_rosters::a_first_roster_that_mixes_ipv4_and_ipv6_is_refused` failed on the old program.
