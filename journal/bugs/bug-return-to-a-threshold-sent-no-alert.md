# After a return to an earlier threshold, a drowned gauge's newest document stayed an all-clear

**Found by** the known issues of 48088cfe, which called it a delay. An independent test showed that the alert never came.

**How it showed.** A gauge stood at 4 m. The threshold went from 3 to 5 m, which gave an all-clear, and back to 3 m. The gate said `alert`, and no document followed.

**Cause.** The rule found its alert at the same reading as the first time, and so under an identifier that receivers would drop. It withdrew the alert and waited for the next high reading.

**Fix.** Such an alert moves to the newest high reading. If that has had a document too, the identifier gets a count, as in `.again1`. The count is a part of the alert's `Moment`, so references, bookmarks and `verify` carry it with no further field.

| Option | Outcome |
|---|---|
| The rules' version in every identifier | Not built. A file has no version, and every identifier would change |
| Any high reading whose identifier is unused | Not built. The gauge may have none |
| A count, at the first high reading | Built first. The alert went out, but a receiver that orders by index still ended on the all-clear |
| **A count, at the newest high reading** | It also cites the reading that matters. The alert of a lowered threshold, which only had a later date, takes the same path |

**The same mistake elsewhere.** An identifier names no gauge, but used ones were looked up for each subject apart. So an edit of `agree` could give an identifier out twice. All of a rule's subjects now share one list.

**Tests.** `every_flood_has_an_alert_through_edits_and_verify_derives_each_document`, and `a_drowned_gauge_has_a_new_alert_after_a_return_to_an_earlier_threshold_and_officers_can_acknowledge_it` on real nodes.

**Cost.** A receiver that takes identifiers apart must allow for the suffix, as for `.silent`.
