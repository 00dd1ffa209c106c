# CoAP gave strangers a private log's readings

## Who found it, and how it showed

A review of the documents' caveats found that a log which asks readers for a login over HTTP gave each gauge's last reading to anyone over CoAP.

## The cause

`/l` took any truly signed entry as its ticket, and an old one can be copied from any receipt or alert document. Looking further, `/s` and `/sensors/ID/state` gave a sensor's hash chains.
Two states that are one reading apart give that reading away, since its time and value are few enough to try.

## The fix

On a private log, `/n`, `/marks` and `/sensors` say 4.03, as `/u` did. `/l` and `/s` tell of later entries only to the gauge itself. It is known by its port, by its tag, or by a true entry that lost its number to another, which no reader of the log can have.

| Option | Why not |
|---|---|
| Ask every gauge for a tag | Firmware whose key is in a secure element may make none, and it needs `/s` |
| Refuse `/s` for any logged entry | A gauge whose node has died asks the next for just that |

The first version gave an unknown port the receipt in place of the state, whatever entry it sent. Reading the firmware showed that it ignores a receipt for any number but the next, so it would have gone round the nodes for ever.
A gauge's last entry therefore gets the state, which then hides nothing later, and each refusal brings the key for a tag.

## What it costs, and what is left

A gauge that is taken for a stranger needs one more round trip. CoAP is still not encrypted, so whoever overhears a gauge reads its readings. Any sender can still learn a gauge's last number from a challenge.

## The tests

`crates/node/tests/api/private_coap.rs` has one test for the stranger, which fails on the old code, and two for honest gauges.
