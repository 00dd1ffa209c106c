# Loops of imports, and logic in the commands

**Problem.** `.ci/loops` found 32 pairs of files that import each other. Seven are among the proofs' types, where each type holds the other. It listed the other 25 as unmended. Neither file of such a pair can be read first.
The commands also held the restore's reasoning and all that `verify` believes, mixed with options and printing, where no other program could call them.

## The 25 loops

Four causes made nearly all of them.

| Cause | Pairs | Cure |
|---|--:|---|
| A small thing lived in the first file that needed it | 11 | It went below both: a declaration's `field`, `texts`, `number` and `row_path`, the spool's `page`, the rules' `record` and `alert`, the swarm's `dice`, the firmware's `Keys`, and the roster commands' `show` |
| A type's methods were in another file than the type, or one file held both a part of the state and work on the whole | 6 | `TimeRule` and `ValueRule` joined their methods. `Given` and `Packs` were parted from `restore` and `packing`, and `Misdated` joined the state |
| A stored type called its own converter, which builds that type | 4 | Reading the stored form is a layer above both: `bookmark_file`, `stored_cursor`, `resume`, and the store's trait `Migrate` |
| One file was really a private part of the other | 4 | `Tracker` became a part of `http`, and `enrolled`, `terms` and `threshold` parts of `rule` |

The last cure removes no dependency, since the check lets a module and its parts import each other. It was used only where the file is a field's type with its owner's methods.
Moving `Tracker` alone would have hidden a loop through `roster::shown_by`, so that became a method of `Http`. Likewise `millis` left `gauge` for `time`.

Two cures are more than a move. The spool's parity now takes a disk and a function that reads a page, in place of the mirror. A skip borrows the four fields that it uses, and no longer extends the keeper.

**Not done.** The check sees pairs, and not longer rings. Nor does it see a call to a method that another file adds to a type.
`register`, `migrate` and `log::checkpoint` in the store still form such a ring.

## One meaning for *witness*

A witness is a client or an archive that shows a seal to nodes which have forgotten it. A node's word that a roster is current is now a *confirmation*.
The field `witnesses` of `roster::Next::Unknown` keeps its name, because it has been released.

## Out of the commands

| Logic | Went to | Why there |
|---|---|---|
| Offers, the longest log, the date, votes, and a stopped node as a source | the new crate `restore` | It needs `node`, `store` and `archive` at once. In `archive` it would have put that crate above the node |
| Receipts, evidence, doubts about seals, and deriving alerts again | the new crate `verify` | It needs `follower` and `rules`, which stand above `client` |
| Asking every node what it holds, and the roster to which changes lead | `client::roster` | The restore and the archive both use them |
| An archive's showing of its seal | `Copier::speak_up` | It needs only the copier |

Both new crates return `anyhow` errors, as the commands did, so that every message stays the same. Neither prints: a restore tells `Notice`s, and the command prints what `verify` has found.
The commands' lines fell from 9,215 to 7,325. The whole source grew a little, by the new files' imports and the comments on what became public.
To check that no message changed, the string literals of all changed files were compared before and after. Three differ in a placeholder's name, and `Votes::join` has one more, for a caller that adds no vote.

**Still in the commands:** the loop of `archive copy` with its choice of where to begin, the file of a change and its signatures, and the sources of `audit`.
