# A logger that began to append `HIGH` lost a flood's first two values

An independent test of [the fix for cut values](bug-message-cuts-a-labelled-value.md) found it, which that fix had brought in. After `R4510`, both `R4511HIGH` and `R4512HIGH` were set aside. Those had then made any word usual, so a following `R45Boot` was signed as 0.045 m.

**The cause.** Any new word counted as a message that may have cut its value, though the value had all its digits.

**The attempt.** A value with a new word was signed if it had more digits than the last, or as many and a first digit that is at most one lower. So `R100Boot` after `R998` is still refused. The size is kept in the byte that counted the doubts, whose old values keep their meaning. Rain is left out, since `1` of `12` may well follow `0`, and its loss leaves a gap.

| Option, reasoned about | Against it |
|---|---|
| Undo the first fix | `R45Boot` would give an all-clear in a flood again |
| Pass words in capitals, or a list of them | Loggers print `RESET` too, and no list is whole |

**Why it was undone.** We knew that it signed `R125Boot` after `R120`, which may have been `R1250`. An independent test then found that a short failure code vouched for a cut value: `R4512`, `R0`, `R45Boot` gave 0.045 m, and a gate said `clear` at 4.5 m. A false `clear` is worse than two values that are set aside with a message, so the bug is open again.

**Tests.** `known_issue_a_labelled_value_that_gains_a_word_is_signed` shows the bug. `no_earlier_number_vouches_for_a_labelled_value_that_a_message_has_cut` guards against the attempt's fault.
