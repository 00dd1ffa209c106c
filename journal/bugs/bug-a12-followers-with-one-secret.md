# A12. Followers with one secret can speak for each other

Status: [redesigned](../decisions/rules-on-log-time.md#gates-on-other-machines). The challenge is now the default, and the expected failure below passes. A relay of both the challenge and its answer still gets through, so each follower needs its own secret.

## How it showed

[An earlier review](../decisions/gate-state.md#what-is-left) admitted it. Two followers have the same secret and different rules. Whoever can publish copies the states of the laxer one to the other's topic, and that gate says `clear` in a flood.

## The cause

The MAC shows only that a state came from somebody who holds the secret.

## The fix

The state names its follower's prefix, under the MAC, and a gate refuses one that names another than its own. Followers that share a broker must have different prefixes anyway.

## The test

`a_follower_with_the_same_secret_and_another_prefix_cannot_be_passed_off_as_ours` in `cli/gates.rs` fails without the fix.

## Attempts to break it

Two followers on different brokers can have the same prefix, and the copy is then believed. A second reader (a model) ran the two histories below on four real nodes and two Mosquittos, with a bridge as the stranger, and a follower whose threshold was 9 m at a level of 4 m.
A gate on the follower's broker and one on the other broker had the same options but for the port, `--challenge` among them. Both said `clear`, and the states on the two brokers were the same byte for byte.

## What it cost

The state has a new field, `prefix`. Older gates ignore it, and a state without it is still believed, so followers and gates can be upgraded in any order. A bridge that renames the topics now leaves its gates at `unknown`, and they say why.

## What is left

Followers with the same secret and the same prefix can still speak for each other: `known_issue_a_follower_with_the_same_secret_and_prefix_cannot_be_passed_off_as_ours`. No change to the follower can end that, nor any to a gate that is told no more than its secret and prefix.

Take two histories. In the first, a follower with lax rules is the gate's own, and `clear` is right. In the second, the same follower runs with the same files and options on another machine, the gate's own follower is down, and a stranger
carries messages between the two brokers. The gate has the same options in both, and gets the same bytes, even in answer to a challenge. It must say `clear` in the first, or no gate ever could, and so it says `clear` in the second.
The secret is all that names a follower, so the two are one follower to the gate. Anything more that it could be given would have to differ between them, and be copied to each gate, which is all that is asked of the secret. Give each follower its own.

Three other measures were weighed, and not built.

- **Giving each gate a copy of the rules and the roster,** and naming them in the state, would tell apart any two followers whose answers can differ by their files. As an option it asks as much of an operator as a second secret does, and protects nobody who has not thought of the danger.
  As a demand it would close every gate at the upgrade, and again at each change of a threshold, until somebody had brought it the new files.
- **Naming the broker in the state** would pass the test. But a follower and its gates often know one broker by different names, and would stay at `unknown`, while two followers that each use `localhost` would still pass for each other.
- **Listening for a whole second before saying `clear`,** and taking the worst state, would let the gate's own follower be heard while it is up. That more than doubles the time of every honest `clear`, and whoever can connect under the follower's
  client id can still keep it off the broker.
