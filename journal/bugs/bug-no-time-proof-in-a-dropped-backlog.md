# A dropped backlog had no proofs of time

An independent test drained 307,000 rows, and let the retention drop them. With two sound archives, 15 of 57 proofs of time then got 503, however often they were asked for. So `receipt` and `evidence` failed.

The search for a mark reads piece after piece, and below the floor it begins again after each loan. A backlog's rounds are dozens of pieces long. The store keeps 48, so the search lost its first pieces before it had its last, and a read had only 32 loans anyway.

The store now remembers which borrowed pieces had no mark, in at most about 200 kB, and never needs those again. Within a long round it borrows eight at once. More loans alone would only have moved the limit, at 80 kB a piece.

`a_time_is_proved_among_dropped_rounds_that_are_longer_than_all_the_loans` failed before the change.
