# A logger that began to append `HIGH` lost a flood's first two values

An independent test of [the fix for cut values](bug-message-cuts-a-labelled-value.md) found it, which that fix had brought in. After `R4510`, both `R4511HIGH` and `R4512HIGH` were set aside. Those had then made any word usual, so a following `R45Boot` was signed as 0.045 m.

**The cause.** Any new word counted as a message that may have cut its value, though the value had all its digits.

**The fix.** A value with a new word is signed if it has more digits than the last, or as many and a first digit that is at most one lower. So `R100Boot` after `R998` is still refused. The size is kept in the byte that counted the doubts, whose old values keep their meaning. Rain is left out, since `1` of `12` may well follow `0`, and its loss leaves a gap.

| Option, reasoned about | Against it |
|---|---|
| Undo the first fix | `R45Boot` would give an all-clear in a flood again |
| Pass words in capitals, or a list of them | Loggers print `RESET` too, and no list is whole |

**What is left.** `R998LOW` after `R1002` is set aside, and is also what is left of `R9980`. `R125Boot` after `R120` is signed, though it may have been `R1250`, and that is this fix's cost. Each has an expected failure in `decode/tests/stated_units.rs`.

**Test.** `a_message_that_cuts_a_labelled_value_short_is_no_unit` demanded the loss. It now demands all values, and failed before the fix.
