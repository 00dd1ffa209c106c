# Each gate could say `clear` to the others

A review of the documented limits found that this could be mended. The manual had each gate hold a copy of its follower's secret, so whoever took one gate's machine could open all the others.

## The cause

States bore only a MAC, and whoever can check one can make one.

## The fix

The follower derives an Ed25519 key from its secret, signs each state, and prints the public half. Gates take that as `--follower-key`. They read only the signed text, so no field can be added behind the signature.
Challenges are under a MAC with that key, which still keeps strangers' out. So nothing new has to be made or stored.

We did not make gates refuse `--secret`: every gate in the field would then shut at its upgrade. The state keeps its MAC for them and for users' own receivers. A secret that gates have held must be replaced to gain anything.

## What it costs

Each state is 143 bytes longer, and takes one signature.

## The test

`a_gate_cannot_speak_for_its_follower`, in `cli/gates.rs`.

## What is left

Gates that are still given `--secret` know nothing that the others lack, so a state from one of them has the very bytes of their follower's. No check can tell the two apart.
A signing key that does not come from the secret would protect only the gates that have been set up anew, and a new secret does that already. It would also be one more file whose loss closes every gate. So we built none.
