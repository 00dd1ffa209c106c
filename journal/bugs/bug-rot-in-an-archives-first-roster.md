# Rot in an archive's first roster passes the audit

**Found by** an independent test of the operator's tools.

## How it shows

One bit is flipped in a gauge's name or a node's address in `first-roster.toml`. `audit` passes the archive, `archive roster` prints the rot, and no copier mends it.

## The cause

The file is checked only by the network's id, which covers neither.

## Options

| Option | Verdict |
|---|---|
| Fail, or write the file anew, if it differs from the given roster | The formats let an operator change addresses and names in a roster's file. A sound archive would then fail, and two copiers would overwrite each other |
| **Store a checksum with the file** | Chosen later, as a comment in the file's first line. So the file is still written at once, copied whole, and read by earlier releases |
| `audit` warns of the difference | Done first, and kept for a file with no checksum. A copier adds the checksum if the file is the same as its own roster |

## Tests

`copiers::rot_in_a_name_in_an_archives_first_roster_fails_the_audit_and_is_mended` was an expected failure.
