# A forged level was only unverified offline after an edit

It was a known issue of `48088cfe`. A document's figure was changed from 3.5 m to 9.5 m, and `verify --offline` exited with 3 and not 1. A later version of the rules, which the evidence lacks, can raise an alert at an old reading, so no refutation was final.

But a version that has the same words on latest values takes its figures from the same receipts. So a document that differs from its rule's only in those figures is false under any version. The test is `a_level_that_is_forged_after_an_edit_is_false_offline`. A forged sum or rise, or forged words, still give 3.
