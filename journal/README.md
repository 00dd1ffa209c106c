# The design journal

The journal says why Tidewatch is as it is. An entry is true of the commits that it names. Where it differs from [the specification](../docs/protocol.md), the specification is right.
[The glossary](../docs/glossary.md) explains the words.

| Folder | Holds |
|---|---|
| [decisions](decisions/README.md) | one entry for each key decision: the problem, the options with their numbers, and the wrong guesses. An entry that a later one has replaced says so |
| [reports](reports/README.md) | reviews, independent checks and figures |
| [bugs](bugs/README.md) | how each bug showed, its cause, what was tried, and what the fix cost |

## Ten entries to read first

| Entry | Question |
|---|---|
| [choice-of-design](decisions/choice-of-design.md) | Which of three designs, and what was wrong with its first draft? |
| [overlay](decisions/overlay.md) | How does gossip get past liars without judging anyone? |
| [splits](decisions/splits.md) | How did one lying author stall 1,000 nodes, and why did two cures fail? |
| [complaints](decisions/complaints.md) | What cured that? |
| [slots-or-lottery](decisions/slots-or-lottery.md) | Would a secret lottery in every round beat standing authors? |
| [forwarding](decisions/forwarding.md) | How do nodes reach peers that they cannot hear, past relays that lie? |
| [freshness](decisions/freshness.md) | How does one node's answer prove that a view is new? |
| [rules-with-stated-periods](decisions/rules-with-stated-periods.md) | How does a rule know that readings are missing? |
| [one-restore](decisions/one-restore.md) | How does a valley go on after it has lost more journals than it can spare? |
| [honest-bench](decisions/honest-bench.md) | Why did the simulator pass a drill that real nodes failed? |

Language models wrote the code and these entries, and made every review and check that they tell of. A *reader* is a model that had not written what it read, and no person has reviewed the work.
A trial *by hand* is one that a model made command by command, outside the tests.
