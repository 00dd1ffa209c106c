# A valley that knew of a lost reading could never go on without an archive

**Found by** our own search of [the way out of lost journals](bug-s6-way-out-of-lost-journals.md). An independent review of the known issues judged that the stop is right, but need not be for good.

## How it showed

Three disks of four are lost, and somebody still has a seal whose entries the fourth lacks. The trusted nodes stop. With no archive, the guide's only advice was to make a new network, which voids every receipt and needs a visit to every gauge.

## The cause

A restore is the safe way past such a seal: the authority closes the epoch, and verifiers refuse what lies beyond. But a restore reads an archive, and an archive could be copied only from a node that serves. Here none does.

## The fix

`archive copy --once --from-node` reads a stopped node's folder. It also brings an older archive up to that disk. The restore is then the usual one, and gauges log again what it lacks.

| Weighed | Why not |
|---|---|
| Trusted nodes go on without the round | A gauge's receipt and a new one would both verify for one number |
| A node that has not caught up serves its log to a copier | Anyone could then be shown an old log |
| `restore` reads a folder itself | Each node needs the same log, and an archive already is the form that travels and is checked |

## The test

`a_valley_is_restored_from_its_last_disk_if_a_sealed_reading_is_gone` takes four real nodes through the stop and the restore, and finds the lost reading logged again.
It replaces the expected failure, which demanded that the trusted node go on by itself. That would be the fork of the first row.

## What the first version got wrong

An independent test copied a node that had been killed. The copy ended at the last checkpoint with no warning, and the restore voided 12 of 128 saved readings that the journal held.
The command now refuses if the journal shows a longer log, until the node has been started and stopped cleanly. `a_killed_nodes_log_is_copied_only_with_what_its_journal_holds` checks that.
