# After a kill, a webhook's last word in a flood was an old all-clear

Two independent tests of `48088cfe` found it. A follower posted an all-clear, and was killed while the next alert waited. After its restart the receiver got the alert, and then the all-clear again. An all-clear that had been refused and set aside came back in the same way.

## The cause

The bookmark is written every 5 s, so a restart offers its last documents again. The courier remembered what it had posted only in memory. It filed the old all-clear behind the waiting alert, and dropped the alert's own second offer as a repeat.
It also knew a document's gauge by name, which a rename changes.

## The fix

The identifiers of posted documents are synced to a file before their own files go. If that list is lost, whatever is offered behind an unknown document is posted again, so the last word is still right. Bodies have the gauge's id. See [the decision](../decisions/outlets-wait-for-themselves.md).

## The tests

`through_kills_and_failures_no_document_is_lost_and_none_arrives_behind_a_later_one` is a seeded model on a real folder. `the_last_word_is_right_even_if_the_list_of_posted_documents_is_lost` covers the rest.
