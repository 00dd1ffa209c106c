# A liar could keep a light follower fresh on a lost log, by skipping marks

**Found by** us, as what the earlier fixes for lost logs left.

## How it showed, and the cause

A valley is put back from backups, and a liar keeps the longer, lost log. It has each nonce sealed by the restored valley, and then leads the follower past that index along the lost log.
A light follower reads few marks, so nothing tied the proof to the log that it had read. Only log time gave the liar away, once the restored log's had passed the lost one's.

## Options

| Option | Verdict |
|---|---|
| A consistency proof for each nonce | It takes up to two fifths of a thin link |
| A new parameter that asks for the proof's mark | Nodes of the last release refuse unknown parameters |
| Count only proofs whose marks were read | A liar could race past each mark that a helper proves, and so make gates say `unknown` |
| **Count those, and others for 20 s after one** | Chosen. No restore is that quick |

## The fix, and its cost

A level follower's proofs come with their marks already. One that catches up now sets its request's `start` just behind the proof's mark, since nodes always send the last mark before the start.
If a proof still does not count, it draws again at once. So after a start or a long outage in a busy valley, it is fresh one exchange later.
A valley that is put back within 20 s of such a proof can be passed off for the rest of that time.

## Tests

`a_liar_that_skips_the_marks_of_the_proofs_keeps_no_follower_fresh_on_a_lost_log` failed on the old code. `a_proof_from_another_log_does_not_count_among_marks_that_were_skipped` was an expected failure. That had asked for a fork to be reported, which its inputs do not prove, so it now asks that the proof not count.
