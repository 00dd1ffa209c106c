# After an edit, a flood had no document

An independent test of the clients found it. A flood fell to 2.8 m and had its all-clear. `clear = 2.5` was added. The follower sent the ended alert again, which receivers drop as a repeat, and a flood of 6 m then had none.

By the new rule the first alert had never ended, so the rules that read the log again raised it at its old place.
They now look whether a document has had that place. If so, they take the alert or all-clear back, and the next reading that shows as much gives a new one. The gate is not affected.

A suffix for the identifier would have needed a new form of document, which `verify` could not derive.

The test is `a_flood_after_an_edit_has_an_identifier_of_its_own_…`, in `cli/rule_changes.rs`.
The new alert at first cited the old flood's figure, so `verify` called it false. `audit/edges/restarts.py` found that, and the test now verifies it.
