# Firmware of earlier releases tells no node of a flood in an outage

Status: open, and only new firmware can mend it. An independent test of the clients found [the bug](bug-firmware-hides-a-flood-in-an-outage.md).

That firmware sends the same datagrams whether or not the river has risen since the outage began. So no node or follower can tell the two apart, and the gate says `unknown`. It has no expected failure, since today's firmware does not have the bug.
