# CoAP told a stranger the last numbers of a private log

An independent test of `48088cfe` found it. One datagram with a high number and no signature was challenged with the gauge's last number, so polling showed when it rained.

## The cause

The challenge carried that number to save a gauge a round trip, before any signature was checked. A second way was found while writing the test: a forgery of a number that the log had passed was refused with the key for a tag, and one of a later number without. That gives the last number by halving.

## The fix

On a private log the challenge has no number, and no refusal offers a key. A gauge whose readings a node lacks learns so one round trip later.

## The test

`a_forger_gets_one_answer_whatever_the_gauges_last_number` compares the answers for five numbers at four paths, from a proved address and from a new one.
