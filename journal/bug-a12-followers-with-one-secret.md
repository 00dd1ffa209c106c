# A12. Followers with one secret can speak for each other

Status: partly fixed.

## How it showed

[An earlier review](gate-state.md#what-is-left) admitted it. Two followers have the same secret and different rules. Whoever can publish copies the states of the laxer one to the other's topic, and that gate says `clear` in a flood.

## The cause

The MAC shows only that a state came from somebody who holds the secret.

## The fix

The state names its follower's prefix, under the MAC, and a gate refuses one that names another than its own. Followers that share a broker must have different prefixes anyway.

## The test

`a_follower_with_the_same_secret_and_another_prefix_cannot_be_passed_off_as_ours` in `cli/gates.rs` fails without the fix.

## Attempts to break it

Two followers on different brokers can have the same prefix, and the copy is then believed. Nobody but the author has tried yet.

## What it cost

The state has a new field, `prefix`. Older gates ignore it, and a state without it is still believed, so followers and gates can be upgraded in any order. A bridge that renames the topics now leaves its gates at `unknown`, and they say why.

## What is left

Followers with the same secret and the same prefix can still speak for each other: `known_issue_a_follower_with_the_same_secret_and_prefix_cannot_be_passed_off_as_ours`. A gate is given nothing else that could tell them apart,
and anything that it could be given would be a second secret. Give each follower its own.
