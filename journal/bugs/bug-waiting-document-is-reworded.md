# An edit of a rule reworded the documents that waited

An independent test of [our fix for refused documents](bug-refused-document-is-forgotten.md) found it. A broker refused an alert, and the rule then got a new threshold and headline. At the restart the alert was sent and filed with the new headline and the old threshold, and `verify` called it false under both files.

## The cause

A bookmark keeps a document's draft, which was worded by whatever rules the follower had when it sent it. That also held for documents that waited for a broker, a disk, the nodes or their ration.

## The fix

While documents wait, the bookmark also holds the text of the rules file that raised each. They are worded by that, through any number of edits and restarts.

To keep the finished documents would write up to 170 kB for each, every 5 s, and one that still lacks its receipts cannot be finished. To drop those of an edited rule would lose alerts.

## What it costs

Bookmarks have a new format, and are larger by the rules file while a document waits. A document that an earlier release left waiting has no such text, and is worded by the file of the first start.

## The test

`a_document_that_the_broker_refused_keeps_its_wording_through_edits`, in `cli/outlets.rs`.

A test of this fix renamed the rule while its all-clear waited, and that was then never sent. It now goes out by the kept text. A waiting alert of such a rule does not, since nothing would end it. The test is `an_all_clear_that_waits_goes_out_though_its_rule_is_renamed`.
