# A follower that had lost its cache lacked the alert that the others had

The audit found it. If the log took over 3 s to read again, rules that knew no earlier rain stood in. Their alert came at a later reading, under another identifier, and the true one was never written.

## The cause

When the true rules took over, they raised an alert only if none stood.

## The fix

They now also send each alert that they have found since the restart, and the all-clear names both. A flood that came and went meanwhile gets both of its documents.

A review had proposed to hold documents back. But a follower cannot tell a past that is slow from one that is gone, and liars could then hold up every alert. So the stand-in's still goes out at once, and such a flood has one document more than at other followers.

## The test

`a_follower_that_lost_its_cache_has_the_alert_of_the_others_once_the_past_is_no_longer_held_back`, in `cli/light_followers.rs`. The expected failure had withheld the past for ever, which no program can make up for.

A test of this fix had the flood end before the past came. The added alert then followed its own all-clear, and stood. Such an alert is now left out, which only that test's script has checked.
