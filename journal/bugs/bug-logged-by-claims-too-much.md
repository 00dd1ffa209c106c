# `--logged-by` listed a reading that was measured later

An independent test stopped a valley for 60 s, and asked what was logged by 20 s into that. The answer had a crest from 30 s later, under the words "only what was logged by".

Log time is a lower bound. The first rounds after an outage have the time of its start, since saving never waits for a clock. So the answer lacked nothing, but its words claimed an upper bound that nothing had proved.

Leaving such readings out would need a time proof for each, and would drop true ones from the last 10 s before the limit, whose bounds lie on both sides of it. We kept the selection. The answer now says what it selects by, and the guide sends whoever must prove what was known to `evidence`, which has both bounds.
