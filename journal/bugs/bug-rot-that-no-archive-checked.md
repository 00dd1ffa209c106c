# Two kinds of rot in an archive showed only at the restore

An independent test of the operator's tools found both.

| How it showed | Cause | Fix |
|---|---|---|
| A byte rotted in a file of `changes`, and the copier said "level" | Only segments were read again | Each turn reads one roster too, and writes it anew from the copier's own |
| With that file missing, `archive roster` printed a roster with no revocation, and exited with 0 | It did not ask whether the newest seal needs a later one | It prints what it has, and fails |
| A bit rotted in a snapshot from before the first mark. `audit` passed it, and a copier wrote a false segment from it | No mark proves such a snapshot | `audit` compares it with the entries. A copier and a restore work the states out, unless a later mark bears them out |

A checksum would have been simpler, but archives in the field have none. The cost falls only on a log that began under 0.1.0: `audit` reads that part twice, and a copier that starts before its archive has a mark reads it once.

The last two tests of `archive/tests/archives.rs` failed before the change.

An independent test found that a copier mends no roster after its restart until it has stored a segment, which a rotten change then prevents. That is still open.
