# One key could end another officer's suspension, and so open a gate

An independent test of `48088cfe` saw this in the code, and real nodes then showed it. One officer suspends a gauge that reads too low. Any other officer's key resumes it, or replaces the suspension with one of a second, and the false rows give `clear`. A book kept only each gauge's newest word, whoever had said it.

| Option | Verdict |
|---|---|
| Give such a resumption no effect | No. Old logs have them, so an upgrade would put a mended gauge out of use for up to 31 days, and hide its floods |
| Require two officers for every resumption | No. It needs a new statement, and two people for each cleaning of a probe |
| **Let it take effect, and keep the gauge in doubt** | Chosen. It costs only `unknown`, and changes no document |

The doubt ends when the first officer or a third agrees, when the suspension would have run out, or when its key is revoked or replaced. So a book takes a resumption for as long as any officer's last word on the gauge is a suspension that has not run out. Such a confirmation makes no hole, and ends no alert.
A book remembers 64 statements for each gauge, and a thief could have pushed the first one out within minutes. It therefore also keeps each officer's last word while that runs, and the statement that cut it short. Without the latter, a follower that reads the log again would hide readings that were rightly back in use.

The tests are `one_key_cannot_open_a_gate_by_ending_another_officers_suspension` and its neighbour in `crates/rules/tests/cases/suspensions.rs`, and `a_gauge_that_another_officer_resumes_…` on real nodes.

The cost falls on a night shift that mends a gauge which the day shift suspended: it needs a second officer before the gate opens. One key can still bring about an all-clear so, and can end a suspension that only it has signed.
