# Trusted nodes forked from an archive whose disk was not mounted

**Found by** an independent test of the operator's tools.

## How it showed

Three disks of four were lost, and a flood was only in the archive `north`. Its machine came up with the volume not mounted, so `archive copy` made a new archive on the mount point. Trusted nodes went on, and `verify` passed two readings with one number.

## The cause

The trust took "I hold nothing" for "I hold no more than you". The copier's own guard is that the folder's parent exists, which a mount point always does.

## Options

| Option | Verdict |
|---|---|
| Note beside the key that it has had an archive, and then make none unasked | Not built. The guide says that the copier makes an archive where there is none, which is how a lost one is replaced. The key's folder may also be read-only |
| **The trust waits while a named archive is empty** | Chosen. An archive that has ever copied is never empty, and `lost_archives` is already the way past one |

## What it costs, and what is left

An archive that is truly empty must be named in `lost_archives` for the way out.
If the archive on the mount point was filled at an earlier time, or from a stale node that still served, it looks like one that lags, and the nodes still fork.

## Tests

`restore_guards::trusted_nodes_wait_for_an_archive_that_is_empty_until_it_is_given_up` failed on the old program. `known_issue_trusted_nodes_do_not_take_a_shorter_archive_for_the_one_whose_place_it_has` shows what is left.
