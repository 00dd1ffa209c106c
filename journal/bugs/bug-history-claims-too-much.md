# A history said "none left out" of readings that it had not searched for

**Found by** us, as what [the first fix](bug-history-leaves-entries-out.md) left.

## How it showed, and the cause

A gauge logged one reading that was dated three days ahead, and its clock was then set right. The history of that date had no readings, and said "verified, with none left out".
The search begins 26 hours before the span, and the proof covers only what follows. The verdict claimed the whole log.

## Options

| Option | Verdict |
|---|---|
| Read all of the gauge's history | Last night's crest would take minutes, and fail whenever the archives do |
| Do so while that history is short | Every trial would be exact, and no valley in service |
| Have nodes list the readings that were dated far ahead | A liar can leave one out, so nothing could be claimed. A node that began at a snapshot does not know them |
| Seal each gauge's latest date in its state | It is exact from then on, but changes the state that firmware in the field verifies |
| **Claim only what was proved** | Chosen |

## The fix, and what is left

If the gauge has entries before the search, `history`, `evidence` and `verify` say "verified", and then which readings may be lacking. The JSON already had that bound as `logged_from`.
Such a reading is still not in the span of its false date. It is in that of its true time, by `--clock log`.

## Test

`history_edges::a_history_claims_to_leave_none_out_only_if_it_has_searched_all_that_could_count` failed on the old program.
