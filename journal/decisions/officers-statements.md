# Officers' statements

How do rules, maintenance, acknowledgements and corrections get into the log, so that no stolen key can open a gate?

## The problem

A trial as a new flood authority ended with "I would pilot it, but not yet let it move a gate". After one edit of a rules file, a restarted gate said `alert` and another said `clear`. A lifted probe raised an alert that nobody could quieten without the authority's offline keys. Nothing recorded who had moved a gate. Checking a two-of-three alert read the whole log, and a datum's correction could only be made by logging a month twice.

## How a statement is carried

These were weighed on paper, by what each would touch. Only the last was built.

| Option | Against it |
|---|---|
| In a change of the roster, with a hash in the log and the text beside it | Each note would end an epoch, and the text needs staging and an archive of its own |
| A writer of its own, like the authority's orders | It has no state under the marks, so no light follower or evidence could prove that none is withheld |
| Readings with a reserved kind, as imports are | No parser changes, but every export, series and list would have to learn to hide them, and 15 measurements hold 75 bytes |
| **An officer is a sensor, and signs one new kind of entry** | Three parsers learn a kind. The protocol changed in one line, which told a gap by its having no readings |

With the last, numbers stop replays, the roster revokes, the allowance bounds a thief, and the sensors' states prove completeness. Receipts, archives, restores and light followers needed nothing. An entry still has at most 182 bytes, so a statement is cut into sheets of 92.
The protocol's number did not rise. Old nodes refuse the new kind, new ones refuse it from all but officers, and old programs refuse a roster that has any.

## What one key can do

The rule is that one officer can add only doubt or words.

- A suspension is a hole in the gauge's readings, so the engine's own argument covers it. A property test runs 200 seeded nights of random suspensions beside a rule that heeds none, and the first is never `clear` unless the second is.
- Leaving a suspended gauge out of `agree`, as a pager's silence would, fails that at once: suspend the high gauges, and the rest agree on `clear`.
- Corrections take two officers, though no rule reads them. One key could otherwise erase a crest from every report, and make a book grow without bound.
- A second signature is a statement of its own, and no field of the first. So nobody passes a file around, and both acts have their times in the log. It names a digest, since a restore gives indices out again.

## Wrong guesses

- I first let proposals wait side by side for a week. An officer who typed 30 for 3.0 and proposed again left the slip one approval from force, so one stolen key would have done. A second proposal of rules now ends the first, and there is `withdraw`.
- I gave officers a gauge's allowance, thinking that a rules file needs the burst. But a silent writer saves up a day's worth, and every command and every evidence reads all statements. A thief could have added 864,000 entries a day for ever. It is now 8,640.
- I meant followers to switch at the end of the approval's round. A light follower does not see most marks, so that is no index that all know. They switch at the approval itself, and only the reading back waits for a mark.
- I thought that switching at one index gave one set of documents. On seven nodes with readings flowing, a light and a whole follower shared 6 of their 8 and 7, for two reasons. A light follower gets later readings together with the approval, and its stand-in raised an alert of its own on them. With that mended they had 8 each and shared only 3, since each took over the standing alerts wherever its own head was. They now take over at the approval's index, and share 8 of 8.
- I let a light follower go on to its next mark after a switch. While it catches up, that mark can lie past the next version too, and it then had no alert at all under the one between. It now stops at the approval.
- I expected `clear` at the first reading after a suspension. The engine asks for a second upload after any long silence, which is right here too.

## How a follower switches

Starting each new version empty at its index would be a pure function of the log, but a rule on a day's rain would then hold its gate shut for a day. So a switch is the existing edit and restart, done in place: unchanged rules go on, and the others read back. Documents do not name their version. `verify` tries the one in force and the later ones, so a file and the log give the same bytes.
A second, light follower for the officers alone would have been simpler, but every alert would have waited up to 2 s for it.

## Figures

[The performance page](../../docs/performance.md#officers) has the times. In one earlier run with 103,000 entries, an alert's check took 0.1 s over evidence of 1.6 MB, and up to 1.9 s over the whole log.
About 3091 lines of source came and 353 went.

## An independent trial

A script ran seven nodes and four followers, light and whole, each with Modbus and a webhook that refused a fifth of its posts. Every 5 to 10 s it killed two nodes and a follower, and sometimes deleted that follower's cache. For 50 s of a flood, which fell to between `clear` and `above` and then drowned two gauges, a thief made 38 statements at random. No register said `clear` in 11,748 answers. A revoked key, an unknown one and the replay of every suspension changed nothing. Through six versions all four followers switched at the same indices, and wrote and posted the same 35 documents.

But `verify` called 20 of those 35 unverified, with the nodes or without. We had thought that a corner, and it is every document after a threshold has moved across the river's level.

| Fault | Chosen | Not chosen |
|---|---|---|
| A document that rests on an earlier version | `verify` runs every version of the rule side by side, and has each take over at its approval, by the follower's own function | Starting each version empty needs no replay, but gives a standing alert no all-clear |
| Further documents after a slow reading back | The stand-in serves the state after 3 s as before, and its documents are held for 30 s. The rebuilt rule takes over from what was told at the switch, and they are dropped. The bookmark on the disk has them, so a crash loses none | Holding the head for 30 s would close every gate and delay the unchanged rules. Holding documents for ever would let a slow link hide a flood from people |
| A silence could not be verified offline | `evidence` adds a proof of time for each step of log time from the last reading to the alert. Those were in the format already, so old verifiers read the file | The hole in a gauge's entries alone would blame the gauge for the valley's outage. A field for bare marks would be a third of the size, and a new format |

The held documents replaced the stretches that stand-ins used to put off.

## A follower that cannot wait

A follower that is stopped while it reads back, or needs over 30 s or 131,072 entries, sends its stand-in's documents. Those alerts are true, and verify from their own first index. But the all-clear that follows names them, and `verify` knew only the documents of a quick follower, so it called that one unverified.

| Option | Why, or why not |
|---|---|
| Hold the stand-in's documents until the rule has read back, across restarts too | Every follower would have the same documents, but a slow link would hide a flood from people. Not built |
| Pass an all-clear that names any readings of the same flood | It is short, but a document that no follower wrote would verify. Not built |
| **`verify` runs the stand-in too, and has the rebuilt rule take over behind each of its documents, with a restart and without** | It passes only what a follower derives, by the follower's own function. It runs up to four more watches, until their windows have filled and the same alerts stand |

A test on four real nodes withholds old pages from two followers for over 30 s and stops one, under a rule on a level and one on a rise. Each follower's documents then verify whole.
`verify` now runs a rule's versions only for documents that name no first index, since it never used them for others.

## What is left

Such a follower's alert can still be at a later reading than the others', or come beside theirs. Its all-clear is still unverified if that alert outlasts a further version, or if it is slow again after a restart. Every command reads all statements that were ever made, which a book under a seal would spare.
