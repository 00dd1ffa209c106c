# A receiver that failed slowly lost a document when it recovered

A test of [the outlets' fix](../decisions/outlets-wait-for-themselves.md) found it, before any release. A receiver answered everything with 500 after 4 s, as one does whose database is down. When it recovered it got an all-clear and the next alert, and never the first alert. `48088cfe` delivered all three.

## The cause

After six errors a later document tried to pass in every turn. We took the time in which a recovery lets it do so for milliseconds, but that is as long as an error takes.

## The fix

Once the later alert has failed too, the receiver is likely down, and passing is tried only at the first document's 16th, 32nd, 64th error and so on. A body that the receiver chokes on is passed as soon as before.
If such a body coincides with an outage of errors, the later alert can wait for as long again as that outage.

Some risk must stay, since one rule and gauge's answers cannot tell a recovery from a bad body. Counting slow errors as outages would remove most of it, but a body that fails slowly would then hold up its gauge's alerts for good, which is worse than a gap before the newest alert.

## The second fix

That left a loss of one document in ten recoveries, where `48088cfe` had none. The wrong guess was that a document which has been passed must be given up. It is [still owed, and goes late](../decisions/outlets-wait-for-themselves.md#a-document-that-was-passed).
The cost is that such a document arrives out of order, and that the newest may be repeated behind it.

## The tests

`whenever_a_receiver_recovers_it_gets_every_document_and_no_old_all_clear_last_in_a_flood` tries a recovery after each of 60 posts. `a_recovery_from_a_long_spell_of_errors_seldom_changes_the_order` holds the first fix.
