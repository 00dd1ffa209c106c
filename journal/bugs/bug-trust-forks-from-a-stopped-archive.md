# Trusted nodes forked from an archive whose copier was stopped

**Found by** us, as what [an earlier fix](bug-trust-forks-from-an-archive.md) had left. An independent review saw that a roster with a retention tells the nodes of their archives.

## How it showed

One stale disk of four was left, and a flood was only in an archive whose copier was down. With `trust_lost_journal` the valley went on without the flood, and sealed other entries at its index.

## The cause

Only the copier could speak up. Its silence counted as consent, even where the roster named it.

## Options

| Option | Verdict |
|---|---|
| Wait until each archive answers at all | Its signed holding counts only whole segments. And that a node reaches the archive does not show that the copier reaches the node |
| Wait for any one archive | They lag by different amounts, and the silent one may be the longest |
| Ask once, before the node starts | A wiped node has only its first roster then, and learns of the archives from a peer |
| **The trust waits until each has told its end, in the node's present epoch** | Chosen |

## The fix

An archive serves `/v1/archive/end`. While a node might trust its journal, it asks each named archive every second. If one holds more than the newest known seal, the node takes that archive's seal, and then either gets the entries from a peer's journal or stops.
A stopped valley cannot change its roster, so an archive that has burnt down would hold it for ever. The config's `lost_archives` names such a one.

## What it costs, and what is left

The way out of lost journals needs the archives up, or one more line. Archives must be upgraded before that, since earlier ones cannot tell their end. An independent test found that the node's message did not say so, and it now does.
An archive that the roster does not name, and whose copier is silent, gives the nodes the very same inputs as no archive. `known_issue_trusted_nodes_do_not_go_on_without_what_a_stopped_archive_holds` keeps showing that.

## Tests

`restore_guards::trusted_nodes_do_not_go_on_without_what_a_stopped_archive_of_the_roster_holds` and `trusted_nodes_go_on_once_each_archive_holds_no_more_or_is_given_up` failed on the old program.
