# U1, O4. A fetch went round and round the peers that had been cut off

Status: fixed.

## How it showed

f nodes came back from a cut, and f others were cut off 20 to 200 ms later. A quorum of correct nodes was connected throughout, but no seal came for 4.0 s. It was seen once on 49 real nodes, and in 19 of 216 simulated runs of 13.
Of 18 seeds of that scenario, two missed at `01c2cc0`, with a stall of 4.1 s. None does now, and the longest stall is 0.8 s.
Three real runs of each program did not meet the stall: the longest were 0.8 s before and 1.1 s now, on a busy machine.

## The cause

A returning node lacked 16 entries. Once a piece had failed, the fetch preferred peers that had served one, however often they had failed since. All of those were now cut off, and it asked them in turn until they counted as gone, after 3 s.
The checkpoint, which was suspected first, ended 9 ms after the fetch did.

## The fix

A peer that lets a piece time out loses that preference until it serves another. Peers that the valley is going on without are asked last.

## The test

`peers_that_served_before_they_fell_silent_do_not_keep_a_piece_from_the_rest`. `mutants/timing.toml` takes the fix out.

## Attempts to break it

By reading, a liar gains no rank: it can look active, but so does every correct node that signs or speaks, and one failure now costs it its preference. Among four `spoof` liars of 13 nodes, at 20% loss, a node that had been 15 s away was level in 0.5 to 1.1 s in four seeds, against 0.6 to 1.4 s at `01c2cc0`.

## What it cost

Nothing that was measured.
