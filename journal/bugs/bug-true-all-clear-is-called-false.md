# `verify` called a follower's own all-clear false after an edit

An independent test of the clients found it. The gauge that had tipped an agreement was replaced in the rule while the alert stood.

`verify` wanted each alert that an all-clear names to be of a gauge that the rule watches. For an agreement's all-clear that rests on an edit it no longer does. That is `UNVERIFIED`, like any other such document, since only the earlier rules could show more.

The test is `the_all_clear_of_an_agreement_that_has_lost_the_gauge_which_tipped_it_is_not_called_false`, in `crates/follower/tests/documents.rs`.
