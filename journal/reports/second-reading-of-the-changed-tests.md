# A second reading of the changed tests

Ending the guesses deleted or renamed about 300 tests. A model that wrote none of that code ran the 64 scripts which had shown the earlier bugs, and read the tests that nobody else had read. The program was that of `e2de55b7`.

## The scripts

| Result | Scripts |
|---|--:|
| Right | 48 |
| Right only since the gauge refuses their input for another reason | 5 |
| Stopped by a refusal: rows without times in a file or named pipe, or rain without a period | 11 |

The five were easy to miss, since a script that accepts a refusal accepts any refusal. Running each without its trigger showed one of them, and reading their output showed the rest.
The successors of most of the sixteen were unit tests. Each now has a test that runs the program, in `gauge_habits.rs`, in `tests/inputs`, or among the older tests of pipes and configs.

That found one bug. A file in UTF-8 under a declaration of UTF-16 was refused for lacking its last newline, with the advice to declare it whole. The unit test passed, since it gave the decoder those bytes as a line that had ended. No value was wrong or lost.

The 14 examples of loggers give the same values as they do with 1.0.0.

## What had been lost

| Deleted or loosened | What is still promised | Now |
|---|---|---|
| Eight tests of seals that clients show, with the trust of lost journals | A seal of a lost log stops no sound valley, and a node without a quorum of sound peers does not go on | Two tests, for wiped and sound nodes |
| Five tests of trusted nodes under an old roster | Three lost nodes do not open an epoch that has ended, and are shown the changes | `lost_rosters.rs`. One of the five was an expected failure, and its case passes now |
| The half of four stories of the rules that had no `silent_after` | The same stories under a period | Put back |
| A clock that is set back in rain, in one upload | It is never `clear` | Put back as `unknown`, after a window that was `clear` |
| Missed downloads of a followed file, and messages in the instant of a change of topic | A gap, and nothing twice | Put back, with times or as a gap |
| A trial that damaged or removed one file of each spool | No row is lost or doubled | `spool_rot.rs` |
| Three restored nodes that skip through the last archive, of which one was left | Each can | All three, in turn |

The product passed all of these. Five other deleted trials were run once more from the history, and passed: mangled requests, copies over CoAP, edited rules, a thief, and exact values without rain.

## What asks less than it did

- **The margin's two tests** had been expected failures, whose demands no program met. They assert the manual's bounds. A case without a recount was added, which takes three seconds.
- **Three stories of rain** say `unknown` where they said `alert`, since their logs are also those of corrections or copies. In a fourth, the old alert counted rain that had fallen before its window.
- **The page's memory.** Sixteen sums no longer fit in 16 MB, since rough windows are gone. The test now allows that fault and no other.
- **`pause-then-death`.** One of the first 31 seeds misses, as the old test allowed, but by 3.31 s and not 3.1. The next takes 2.85 s. The promise of 3 s has its own expected failure, so the bound of 3.5 s stays.
- **A dated file that is read again under another scale** used to give no rain. Its rain is now signed as a correction, named, and gives exit code 1.

The trial that sent randomly mangled HTTP and CoAP to real nodes has no successor of its kind.
