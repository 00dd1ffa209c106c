# A change of the rules, seen from the duty room

What do gates, receivers of documents and `verify` see when officers change one threshold?

Two trials from the manual alone found five faults. None lost a reading or gave a false `clear`.

## Every gate closed for a moment

Both changes of a threshold gave 0 in all Modbus registers for about 0.13 s, and the manual's PLC program closes a gate on that. There were two causes. The head waited up to 3 s for the edited rule to read back, and a follower with entries waiting calls its whole view stale. And a light follower that turns to other gauges makes a new reader, which has no proof yet.

| Option | Outcome |
|---|---|
| Hold the state back during the switch | Not built. It hides the switch only while that is quick |
| Keep the head waiting, and go by the last proof | Not built. An unedited rule would say `clear` for up to 3 s while its flood lay in the follower's memory |
| **Let the head go on** | Mends the first cause. The wait was a leftover: since stand-ins' documents are held, the take-over is at the switch's index wherever the head is. It still waits if the follower is catching up, or if a further switch is among the waiting entries, since that would cut the reading back short |
| **Go by the last proof until the new reader has one** | Mends the second. That proof is about the log's size, so it holds for any gauges. It ends when it would have, by the steady clock or the wall's, and at once on a fork |

## An alert that was older than the all-clear before it

A lowered threshold raises its alert where the river first passed it. That gave an alert at index 28, an all-clear at 51, and then an alert at 35. A receiver that orders by `sent` kept the all-clear.

| Option | Against it |
|---|---|
| Wait for the next high reading, as for an identifier that is used | People hear a period late, and never if the gauge has drowned |
| Raise it at the newest reading | With a gauge of 15 minutes, that is the all-clear's own, and so has its identifier and date |
| Date it a second after the all-clear | Bookmarks keep no dates of documents |
| Date it at the switch's log time | A gauge that uploads late then has its next all-clear dated before it |
| **Date it a second after its gauges' newest reading** | `verify` must allow a later `sent` |

Only the last was built. Log time counts only if the rule has not read as far as the all-clear, as when its gauges are others. The identifier stays, and so does every other document. Under the log's rules `verify` derives the date. Under a file it cannot know when the edit was, so it says unverified. That would have let a forger turn any old alert from false to unverified with today's date, so the replay reads on to that date, and calls it false if the flood ended before.

## A forgery that was only unverified

`verify` held that the log's rules can belie nothing, since a follower may run a file. But `--rules` is no surer of the follower's file, and says false. So the log's rules now count alike for a rule that they had at that index, and the message names `--rules`.

My first guess was that it is enough for every known version to refute the document. It is not: a later version reads back, so evidence from between a reading and an approval would refute a true alert. It takes either a quorum's word that there is no later version, or evidence that the version in force used that identifier, which no later one then can. Evidence refutes only if it reaches back to the document's `from`, and never a silence, whose marks it may lack.

## An identifier of no alert

`officer ack` checked only the valley's prefix, and the page took the writer of a mark for gauge 1048577. The command now reads that one entry, and asks whether any version of the rule could have raised an alert there. Deriving the alert would be exact, but would read the log in the middle of a flood, and could refuse a slow follower's true alert. So a slip that names another high reading of the same rule passes, as does any reading of its gauges under a sum or a rise.

## A node that hangs

With one node paused, 6 of 40 notes took 2.6 to 6.6 s. I blamed the home alone, to which each question gives 0.5 or 1 s before it asks another node. That was a third of it. Officers' histories are shared among the first three nodes, each with 2 s, and a command reads them twice. My first cure moved the hung home to the second place, which is among those three.

Five notes each were timed in turn, on four nodes on loopback with one paused. The first row is a release build and the others are development builds.

| The command asks first | Its home hangs | Another node hangs |
|---|--:|--:|
| Its home, and then any | 6.7 to 7.1 s | 0.07 s, and twice 4.1 s |
| One node that answers | 4.6 s | 0.08 s, and twice 4.1 s |
| **Two thirds of six nodes, by who answers** | 0.55 to 0.59 s | 0.07 to 0.10 s |

Only officers' commands do that. It costs them one round trip, and up to 2 s if over a third of those nodes hang.

## True documents that were called false

Once the log's rules could refute, two true documents that had been unverified became false. So the derivation had been wrong before, and exit code 3 had hidden it.

**An alert where `verify` derived an update.** The first guess was that `verify` ran one version where followers run through all. That was half of it: it did so only because the document named a first index, and the follower was wrong to name one. An edited rule that reads back drops a flood whose all-clear still waits. Over the log alone, doubt can keep that all-clear back, and the old alert then stands. The follower now marks such a subject as resting on the edit, which also mends the verdict under `--rules`. And `verify` derives every document through the versions, which by itself made the two kept documents verify.

**An all-clear from before its alert.** The guess was that the derivation lacked it. It was never asked, since a document that refers to a later one is refused on sight, and rightly. The edited rule had its own all-clear waiting, from an earlier flood, and gave that to the alert that it took over. Had the edit come 5 s later, the alert would have waited for the next low reading. Now it does so either way, and no such document is written. No release has written one under this version of the rules.

**What counts as proof.** A stand-in keeps every gauge high until it sees it low, and has only a part of its window. So after an edit, a slow follower can differ from the derivation in references, in where it gives a document, in a sum, and in which gauges agree.

| Option | Outcome |
|---|---|
| Never say false of a document that names no first index | Not built. The first case named one, and a forger need only leave it out |
| Derive every history of slowness and restarts | Not built. The histories multiply with each version |
| **Refute by what no history alters** | That is the wording, a tipping reading that is not high, an all-clear while the rule holds, and the description of a document that names its first index |
| And by the figures of an agreement on latest values, if a derived alert cites the same readings | Almost no gain: 46 of 193 forged values and descriptions stayed unverified, against 49 of 198. A later version with no alert at that reading left them possible |
| **And by the figures in such an agreement's own receipts** | 24 of 174 |

The trial has nine rivers, 18 rules, and edits and suspensions at random for 90 s on four real nodes. One follower keeps up, and another is paused or killed every few seconds. Each of the first one's documents is also forged once, in its headline, a value or its description.

| Documents | Verified | Unverified | False |
|---|--:|--:|--:|
| Of the follower that kept up, in six runs | 847 | 0 | 0 |
| Of the other, where they differ from those | 539 | 19 | 0 |
| Forged, with the nodes, in the last two runs | 0 | 38 | 223 |
| The same by evidence alone | 0 | 48 | 213 |

A forgery at a reading from before the log's first rules is only unverified, since a follower may then have run a file.

Two false verdicts were left after that, and the table is from before their cures.

**A silence that an edit made longer fell due again.** Its second alert had the first one's identifier and referred to itself, and `verify` refuses that on sight. The second reader saw it in two runs of three. An alert that stands at that very reading is now not raised again. By reading, silences also need not fall due in the order of their readings, so `verify` no longer asks that of them.

**Old evidence.** Offline, evidence rules out a later version if the version in force has used the identifier, but a slow follower may not have. It takes a follower that is still reading back at the next edit, and evidence from before that edit. So evidence alone now refutes no document of an edited rule. The price is that such a forgery gives 3 offline, with the reason that the log's rules do not bear it out, and 1 only with the nodes. A true alert that is called false is the worse fault.
