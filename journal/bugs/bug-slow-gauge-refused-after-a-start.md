# A slow gauge was refused after a restart, though it kept to its allowance

**Found by** an independent test that recorded clients' requests. A gauge was allowed 100 readings an hour, and took one every 42 s. After a blackout, a kill or a change of the roster, four idle nodes called its flood reading `overloaded` for 28 s.

## The cause

A new account has credit for one entry, and trust stands in for what the gauge had saved. A reading from before the start spent that credit first. The trust for new readings was 30 s of the allowance, which is under one entry below 120 an hour.

## The fix

The trust for new readings now has the two spare entries that a full account has, as far as the books show them unspent. And while there is trust, it is spent before the last two entries of credit.
The test then showed a second fault, at any allowance. If a backlog spans the start, its earlier part spends the credit that its later part needs, and that part had no trust. Now it has.
To spend trust first on all old readings would be simpler, but those count as beyond the allowances, so a valley would drain more slowly after a blackout.

To keep the credit itself in the books would also do. But a node that has been down would then grant again what the gauge has spent through others.

## The test

`a_slow_gauge_within_its_allowance_is_not_refused_after_a_start` failed before. The fix costs nothing, and a thief whose allowance is spent gains nothing by a restart.
