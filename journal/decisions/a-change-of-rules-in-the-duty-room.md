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
