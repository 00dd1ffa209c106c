# A crash and an edit left an alert with no end

An independent test of the clients found it. A follower was killed a second after an alert, and came back with a higher threshold. That alert got no all-clear and no notice.

The bookmark was written every 5 s, on the view that the same rules would raise the same alert again. Edited rules do not.
An alert now has the bookmark written at once, and its document waits for that while its receipts are fetched. It waits a second at most, since no disk may hold up a warning. The state does not wait.

It costs one more write for each alert within the ration. The test is `an_alert_has_its_all_clear_though_its_follower_is_killed_and_its_rule_edited`, in `cli/rule_changes.rs`.
