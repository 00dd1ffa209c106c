# Logs that a flood can also leave gave `clear`

The manual of `48088cfe` stated these as limits, and an independent reading of it counted them as wrong answers.

| The log | It gave | It gives |
|---|---|---|
| A sum over a gauge with no period, which may lack a row | `clear` | `unknown`, with the cure |
| An overlap of rain that may hide an extra row | `clear` | `unknown`, if the copies would take the sum over its threshold |
| A follower's first reading, which may follow a gap that it has not seen | `clear` | `unknown` until the second |
| A row behind a gap, under a rule on silence | An all-clear | `unknown` |

We first deleted the forgiving of overlaps. Then a logger that sends its whole history never had an all-clear, and ten tests failed. We also first let a follower's first reading end no alert, and `verify` could then not derive a stand-in's all-clear. So the first three doubts bear only on the gate, and documents are as they were. An extra level that looks like a copy can still cut a hold short.

The tests are in `crates/rules/tests/cases/doubts.rs`. The cost is `unknown` for good until a period is stated, or the logger sends each row once, and for one more period after a late start.
