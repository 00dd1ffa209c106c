# A copier that had restarted did not mend a rotten change of the roster

**Found by** an independent test of the store, on real processes.

## How it showed

A byte rotted in an archive's folder `changes` while its copier was down. While the valley rested, the copier said "level" and the nodes counted the archive as sound. With the next reading it was stuck until someone deleted the file.

## The causes

- The copier checked only the rosters that it had stored or seen since its start, which were none before the first reading.
- Storing read each change first, and failed on a damaged one before the check was reached.
- A search for the same mistake found two more. A copier whose own roster file lacked the change could not open the archive at all. And rot that left the JSON whole, but altered the text, was called a fork.

## Options

| Option | Verdict |
|---|---|
| Verify all changes at each start | Where the archive has them under other seals than the copier does, each costs a walk through all the others |
| Count all known changes as stored | An archive that is behind lacks some rightly, and would be called damaged |
| **Check every known change in turn, and miss only those before the archive's newest mark** | Chosen |

## The fix, and its cost

Storing also replaces a damaged change, and says so. A change whose text is not the one that its order names is damaged, and no fork. A copier that cannot open its archive for damage asks the nodes for the newest roster, and tries again.
It costs one hash for each read of a change.

## Tests

`a_copier_that_has_restarted_writes_a_rotten_change_anew` was an expected failure, and now covers both kinds of rot, with and without a reading. `copiers::a_copier_that_has_only_an_older_roster_mends_a_rotten_change_from_the_nodes` failed on the old program.
