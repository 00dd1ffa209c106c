# C2. A very large `limit` was refused

Status: fixed.

## How it showed

[The API](../../docs/api.md) said that a `limit` may be as large as you like, but `limit=4294967296` got a 400.

## The cause

It was parsed as a number of 32 bits, where `from` and `before` have 64.

## The fix

It has 64 bits too, and the page says so. A longer number is still malformed, as it is in every other place.

## The test

`a_limit_may_be_as_large_as_any_other_number`, in `crates/node/tests/api/paging.rs`, fails without the fix.

## Attempts to break it

The test includes the largest number. CI's fuzzer of the OpenAPI document draws limits from the new range.

A second reader (a model) gave a real node the limits 0, 2^32, 2^32 + 1 and 2^64 - 1, for the log and for a sensor's readings, and the largest `from` with the largest limit. All got a 200, and 2^64 got a 400.

## What it cost

The OpenAPI document gives `limit` as `uint64`.
