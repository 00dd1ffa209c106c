# A correction that is taken back is not logged

It was a known issue with no test, and is open. A row comes with 5, is corrected to 6, and then to 5 again. The log ends with 6.

**The cause.** The spool logs each value of one time once. The same three rows come from an old download that is given again, and to log the third would then undo a true correction. No fix was built for that reason.

**Test.** `known_issue_a_correction_that_is_taken_back_is_logged`.
