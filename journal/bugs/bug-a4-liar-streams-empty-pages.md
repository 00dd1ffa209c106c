# A4. One lying node stops the follower's state

Status: fixed.

## How it showed

The node that was being read streamed the true log on time, and empty pages under an old seal in between, at loopback's speed. At `01c2cc0` it was never left, the follower said only
"fresh", and the gate heard `unknown` in 39 of 60 answers on a dry day.

## The cause

The loop of `Follower::next` did not yield while a page was ready, so its caller neither issued states nor took finished tasks.

## The fix

The loop yields after each page that brings no event. And a node is left once it has streamed more than 32 pages a second that have no entry and no newer seal. A correct node sends one such page in a third of its idle limit.

## The test

In `cli/mishaps.rs`, `a_liar_that_streams_empty_pages_silences_neither_the_state_nor_the_documents` is the first case, and fails with the program of `01c2cc0`.
`a_liar_that_streams_empty_pages_is_left` fails with a program that only yields.

## Attempts to break it

The first form only yielded. A second reader (a model) held that the liar could then still keep a core busy and fill a thin or metered link for good, and added the limit.
A limit of 16 also caught a slower liar, of 20 a second, that an older test expects to be left for lagging. The limit was raised, and that test is unchanged.
By reading: pages with entries are bounded by the log, and pages with newer seals by the valley's rounds. A follower that asks page by page gets one page for each request, so those are not counted.

A second reader checked, by reading, that an honest node cannot be left so. Its stream waits for a newer round, and it announces a round only once its log holds that seal, so no page repeats one. The count starts afresh with each node.
The two tests, and the older one of liars, passed in each of 17 runs, of which up to ten shared three cores.

## What it cost

Nothing that was noticed. A liar can still send 32 empty pages a second.
