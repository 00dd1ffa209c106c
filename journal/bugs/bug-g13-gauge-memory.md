# G13. One liar took a waiting gauge to 280 MB

Status: fixed.

## How it showed

While the log was stalled, the liar said "retry soon" and then sent 2 MB with no newline, on each of up to 128 open requests.

## The cause

A line of a submission's answer had the same limit as a page of the log, 2 MiB.

## The fix

The limit is 4 KiB for each entry of the request, and 4 KiB for the seal (`client/src/http.rs`).

## The test

`a_liar_cannot_fill_the_memory_of_a_gauge_that_waits` is the first reproduction, and fails with `01c2cc0`. It demands under 64 MB.

## Attempts to break it

A second reader (a model) worked out both sides, and ran no other liar. One that stays just under the limit can have 128 requests hold 260 KiB each, or 34 MB. An honest answer fits: a seal of 4,096 nodes
is under 2 KiB, and an entry with its path is under 4 KiB in any log of fewer than 2^50 entries.

Another reader ran five liars against a gauge with 3,000 readings waiting, in a development build. Endless true lines, and lines with very many outcomes or long paths, left it at 25 MB.
Staying just under the limit, with or without 14 kB of headers, took it to 63 MB in 15 s, and to 65 MB in 90 s and 4,503 requests. It stored all its input and stopped at once each time.

## What it cost

Nothing.
