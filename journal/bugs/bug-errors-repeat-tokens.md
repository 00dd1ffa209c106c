# Three errors repeated a token or a password

An independent test of `48088cfe` found it. A token's file that was given as a gauge's input was quoted whole, and so were a token in a node's URL and a password in `AWS_ENDPOINT_URL`.

## The cause

Secrets were known by two forms, a seed's 64 digits and `user:password@`, and only in arguments and `TIDEWATCH_` variables.

## The fix

A word of 20 or more mixed letters and digits counts as a token, and a URL's whole login as a secret. `AWS_` variables are searched too, and an endpoint with a login is refused, since S3 has no use for one.
Nodes take tokens from 16 characters on, but a LoRaWAN device's EUI has 16, and messages must name those. So a short token, or one with punctuation, is still repeated if it is given in the wrong place. `SECURITY.md` says so.

## The tests

Three tests of `secrets.rs` now try a token and that variable too, and fail on `48088cfe`.
