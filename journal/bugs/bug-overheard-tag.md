# Whoever overheard a tag could spend its gauge's allowance

Status: fixed, unless the rogue's copy often reaches the node before the gauge's own datagram.

## Who found it, and how it showed

A review of [the tags](bug-n31-rogue-behind-a-nat.md) saw that one holds for 20 minutes and covers no request. In a test, a rogue at the gauge's own address and port spent the savings with 21 forgeries, and the gauge got 5.03.

## The fix

Anyone can repeat a tag, but only the gauge can be the first to show it. So once three quarters of the savings are spent, the node challenges that port with a new Echo value, and draws another each time that the last one's tag has been shown.
Only those first requests reach the last quarter. To the gauge this is an ordinary challenge, so firmware in the field needs no change.

| Weighed | Why not |
|---|---|
| The tag covers the request | This was the plan. But the rogue can repeat the true request, which spends the allowance too, and looks like the gauge's own retry |
| The same with a counter | It needs new firmware, a way to tell which nodes know it, and a counter that outlives the gauge's restart |
| A second allowance for first requests | We built that first. An existing test showed that a stolen key gained it too |
| Only the challenge to a spent tag has the new value | Firmware leaves a node that challenges it twice in a row, so a gauge that came back would never get in. All challenges to that port have it |

## What it costs

Nothing, until the address's allowance and 768 entries of the tag's are spent. Each request then takes one more round trip, and one more X25519 multiplication on the gauge.
The rogue is first whenever it hears a datagram that the node misses, and its forgery then costs 50 entries. A gauge earns about ten with each reading, so that must befall less than a fifth of them.

## The tests

The expected failure demanded that the very tag which the rogue had spent be taken. Its successor, `a_rogue_that_overhears_a_tag_leaves_room_for_its_gauge`, runs the real firmware for 50 requests, beside a rogue that forges under each tag or repeats each request until it is refused.
`a_stolen_key_gains_no_allowance_by_renewed_tags` shows that a thief still has 21 forgeries checked, and one that changes its port now has 16.
The successor asks less, so the old test is back unchanged, as `known_issue_a_gauge_is_admitted_under_the_very_tag_that_a_rogue_has_overheard`. Under one tag, only a check of the signature tells the gauge from the rogue, and those checks are what the allowance limits.
