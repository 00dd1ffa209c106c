# The metric of a certificate's expiry overlooked its chain

## Who found it, and how it showed

An independent test of the operator's tools got 365 days for a chain whose intermediate ended in two. One intermediate ends for all nodes on the same day.

## The cause

Only the file's first certificate was read.

## The fix

It is the earliest of all in the file. A spare link that has expired now raises the alarm too, until it is taken out.

An independent test of this fix had a node refuse to start on an intermediate with an overlong serial number, which clients accept. A link that cannot be parsed is now passed over.

## The test

`a_certificate_is_renewed_without_a_restart_and_a_bad_one_is_not_taken` gained a last step, which failed before the change.
