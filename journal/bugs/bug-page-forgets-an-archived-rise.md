# The page forgets a rise that is only in the archives

Status: open, for lack of time. An independent test of the readers found it, in two runs of two.

Under a retention, a drowned gauge's flood lay only in two running archives. Somebody read 30,000 other old entries, and a comment was then added to the rules. The page went from `alert` to `unknown` for that gauge's rise or sum, while gates said `alert`.

`window_of` in `crates/node/src/http/river/lead_up.rs` takes `ReadError::Archived` for the end of the gauge's readings, and never borrows them. So the [lead-up](bug-page-forgets-a-drowned-gauges-rise.md) is found only while its pieces happen to be among the 48 on loan.

No fix has been tried. One would borrow the pieces, and come back to that gauge once they have arrived.

It has no expected failure.
