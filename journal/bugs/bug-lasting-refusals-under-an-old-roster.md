# A node that was behind refused saved readings for good

## Who found it, and how it showed

An independent test of changes of the roster cut one node off, enrolled one gauge and rekeyed another. Their readings were saved elsewhere. The cut-off node answered them with 422 and `retry: false`, and gave a lasting 404 for the new gauge.
A wiped node that had not caught up gave the same 404. An independent test of the listeners found that a cut-off node gave a sensor's old state over CoAP, where HTTP said 503.

## The cause

"The roster has no such sensor" claims that the log has no later change, just as a last number claims that it has no later entry. Last numbers waited for a nonce, and these answers did not.
The same mistake was in CoAP's 4.03, in the refusal of a logged number under a new key, in previews, and in `GET /v1/unsealed`. There one gauge that a cut-off node did not know cost a follower all its other gauges' unsaved readings.

## The fix

`node/src/http/enrolment.rs` has one check: a nonce is sealed, and the newest mark then neither closes the epoch nor lies in a later one. Only then is a refusal lasting. Otherwise it is `not_ready`, 503 or 5.03.
`/v1/unsealed` passes over a sensor that it cannot be sure of. CoAP's `/sensors/ID/state` and `/marks/newest` wait for a nonce, in the places that nonces have.

| Option | Why not |
|---|---|
| Refuse for good while the newest seal is under 5 s old | It needs no wait. But a change takes less than 5 s, so a node that was just cut off or paused would still be wrong |
| Wait for the nonce only until `wait_ms` ends | In a quiet valley a nonce can take 2 s, so a gauge with a wrong key and a short wait might never learn that |
| Never refuse for good | A gauge with a wrong key would retry in silence |

## What it costs

A request with a false signature or an unknown sensor is answered after one round, which is up to 2 s in a quiet valley, whatever its `wait_ms` or CoAP path. For the first 5 s of an outage it waits that long. Other requests wait no longer than before.
An independent test objected that a true entry in the same request then waited too. Over HTTP, such a request now keeps to its wait, and its doubtful entries are `not_ready` if the round comes later.
Over CoAP at most 128 such refusals wait, and further ones get 5.03, so that forgers take no gauge's place. They are charged as forgeries either way. The audit gives such requests, and no others, the time of a request to `/l`.

Each such refusal draws a nonce, so a stream of forgeries keeps a valley from resting, as a stream of readers' nonces does. On a private log that needs no login. We saw this only when the audit's plan `quiet-power`,
which forges all the time, waited in vain for a rest. Without a round, a node cannot tell a resting valley from a cut.

## The tests

The first three tests in `crates/node/tests/api/enrolment.rs` fail on the old code.
