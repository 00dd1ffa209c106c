# `verify` called a true unsaved alert false, and passed an edited expiry

An independent test of the clients found both.

## A retired key

The document of an unsaved alert had the exit code 3, and 1 once its gauge was rekeyed, as a drowned gauge is. Only the present keys were tried, since no seal says when such a reading was signed.
Each roster that the valley has had is now tried, and the verdict says that a key is no longer in force. It stays `UNVERIFIED`, so a thief with that key gains no exit code 0.

## An edited expiry

The alert of a late reading carries the mark that dates it, and expires by that. With the mark taken out and the expiry set to yesterday, it still passed: the document's own word decided whether it was late.
`verify` now fetches the mark of any document that has none and is old enough to have needed one.

Putting the mark in every document would work offline too. But it changes the parameter `receipt` for all who parse it, and costs three receipts for each document on a thin link. Calling old documents `UNVERIFIED` offline would refuse true ones.

## What is left

With no node in reach the edit still passed. [That is mended too](bug-edited-expiry-passes-offline.md).

## The tests

`…_is_not_false_once_its_key_is_retired` in `cli/cut_off.rs`, and `an_alert_that_is_edited_to_have_expired_is_false` in `cli/alerts.rs`.
