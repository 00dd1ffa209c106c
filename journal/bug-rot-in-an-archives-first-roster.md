# Rot in an archive's first roster passes the audit

Status: open, with a warning. **Found by** an independent test of the operator's tools.

## How it shows

One bit is flipped in a gauge's name or a node's address in `first-roster.toml`. `audit` passes the archive, `archive roster` prints the rot, and no copier mends it.

## The cause

The file is checked only by the network's id, which covers neither.

## Options

| Option | Verdict |
|---|---|
| Fail, or write the file anew, if it differs from the given roster | The formats let an operator change addresses and names in a roster's file. A sound archive would then fail, and two copiers would overwrite each other |
| Store a checksum with the file | This is the cure, also for `archive roster`, which has nothing to compare with. It changes the archive's format, so it was not built |
| **`audit` warns of the difference** | Done. It costs one more small read |

## Tests

`copiers::audit_tells_of_a_first_roster_that_differs_in_a_name` failed on the old program. `known_issue_rot_in_a_name_in_an_archives_first_roster_fails_the_audit` is an expected failure.
