# A follower that was stopped during a change of the rules sent other documents

It was a known issue of `48088cfe`. A follower that was stopped or killed while new rules read back had its stand-in's documents in its bookmark, and sent those after the restart.

The plan had been to store the pending switch in the bookmark. It is simpler to store nothing: the bookmark is not written until the take-over, so a restart comes to the approval again. If a second change has made the stand-in's documents go out, the bookmark is written as before.

The test is `a_follower_that_reads_back_slowly_closes_its_gate_meanwhile_and_has_the_others_documents_even_through_a_stop`. The cost is that such a stop repeats up to 35 s of entries and documents, as a kill may, and that other rules' alerts wait 1 s for the bookmark meanwhile.
