# A reading of the tests that changed after `7c0900c6`

A model that wrote none of these changes read the tests and checks that differ between `7c0900c6` and `66850b8f`, beside their authors' notes. **It compiled and ran none of them,** so each verdict comes from reading. It did not read the wholly new tests closely.

No limit of time or load was raised, and no seed was dropped. One passing test hides a new fault, and one bound is held from only one side.

## The repeated hour

Local times in autumn's repeated hour used to be skipped behind a gap. They are now dated by the pace of the rows before them. The test that wanted them skipped is replaced by one that checks every date, at the same paces and in more orders, so it is stricter.

**But `downloads_that_are_appended_have_no_row_signed_in_the_wrong_hour` no longer shows what its name says.** It has one row before the hour, and so no pace. With two, its repeats would be signed an hour late, and their rain would count twice with no gap. Its author says so, but the expected failure shows only the other way to a false date, which is a silence of just one hour.
An export that keeps one row for each local time, and keeps the later, looks like that silence too.

So the change trades a safe fault of every such logger for a false date at a few. We would keep it, since it spares each steady logger two hours of `unknown` a year, and the error is one hour. The overlap needs an expected failure of its own.

**That advice was wrong.** A test on real programs then showed that one lost or repeated row of an hourly logger is enough, which is common. [That bug's file](../bugs/bug-repeated-hour-is-skipped.md) has the outcome.

## The oracle's late suspensions

The model is looser. A row that is dated in a suspension may alert if the valley worked for at most 60 s in the hour after the statement.

That is right for users, since such a statement may have waited, and the other choice hides a flood. It only permits an alert: such rows still do not count as low, the gauge still may not be `clear`, and no demand for an alert has gone. The worlds and seeds are the same. Its count of false alerts, 7 before and 6 after, compares two models and shows nothing, as [its author says](../decisions/unsure-statements.md#what-it-cost).

**The product's window of 10 s is not held from above.** The model excuses 60 s, and `a_suspension_that_may_have_waited_through_an_outage_of_hours_hides_no_flood_and_opens_no_gate` tries only 0 and 60 s. A window of 50 s would pass both, and would cost only false alerts. A case at 20 s would close that.

## The audit's stale followers

A new check demands `alert` while a gauge's newest reading is high. It failed in 29 states, and stale states were then excused.

The excuse is wider than the restarts that were read, but it is just what the product promises. A follower whose view is stale sets every rule to `unknown`, which a gate must treat as danger. So the first form of the check was wrong. A stale state still may not be `clear`, and the check is new, so the audit is stricter than it was. A lie that turns a fresh `alert` into `unknown` has been planted beside it.
This check alone would pass a follower that stayed stale through a whole flood. It also demands nothing under `agree`.

## Footers

| Test | Verdict |
|---|---|
| `a_footer_that_one_download_lacks_…`, deleted | Right. It tested the learning of footers, which has gone |
| `a_bad_line_that_equals_one_of_another_download_…` | Stricter for floods. It wants every gap that it did, and more |
| `a_title_or_a_footer_of_words_costs_a_rain_gauge_no_gap_…`, replaced | **Weaker for honest loggers.** An undeclared footer has a gap in each download. The new input also has three rows where it had one, so the old case of a title over one row, which now has a gap each time, is not held |

The change is right. A footer and a bad line that ends each download are the same bytes, and the guess between them gave `clear` in a flood. The cost is `unknown`, and the test shows that `ignore` cures it. But a logger that worked is blind from the upgrade until then, so the changelog's steps now say so.

## Expected failures that were narrowed

| The old demand | Its old input | What stands |
|---|---|---|
| A flood within a forgotten one alerts | Passes | A long flood is the expected failure. The passing test for `unknown` moved to that input too, rightly |
| A clock that is set right shortens no window | Still fails, under a truer name | "Never `clear`" passes for 42 cases, and a gauge with no period is a further expected failure |
| One key cannot end its own suspension | Still fails, renamed | Suspensions of over a day pass |
| A suspension outlasts a step back | Passes **in another sense** | The gauge stays in doubt, and can alert. That is safer than the old demand |
| A statement that has waited has no effect | **Given up** for suspensions, which keep their doubt | That cannot open a gate. Approvals, which can, keep the old demand |
| Equal tips, the repeated hour, a forgotten row, an import under other fields, replayed stamps | Pass, by their authors' runs. Tips and the forgotten row pass by a gap, as the old tests allowed | Each has a narrower expected failure, and an entry |
| A compressed file leaves a gap | Became a seeded test | It wants a gap just when rows are missing, which is stricter |
| A gauge is revoked with half the nodes out of reach | Passes, with default options | It no longer has to end in 20 s. Adding a node is the expected failure |
| A forged figure is false offline | Passes | A sum is the expected failure |
| A restored volume is in doubt | Passes, with a restore that has a date | We missed that its new stamps let a step back to the last release fork the log. A test on real programs found that, and [the fix was undone](../bugs/bug-restored-volume-outranked-later-votes.md) |
| A gap for a bad level leaves the sum of rain | **Passes only as `_at_least`** | The figure is given, and not as whole. The known issues now say so |

## The others

- **A logger's own correction no longer lowers a crest.** A passing test became an expected failure, so that true rows of one date keep theirs. A crest that is too high is the safer error, and an import cures it.
- **The series' property test** keeps its seeds and checks more. For rain in several windows it takes from the output whether there is a further column, so it would not notice a missing one there. A short sum still cannot pass for whole.
- **`messages_that_overlap_…`** wants a gap unless every row is signed, and still allows no false date. That is as strict.
- **Three tests of forgotten rows** want the same rows, and a gap besides.
- **The false clock's two tests are one,** with both ceilings on 127 seeds. The flood beside power cuts has 13 seeds for 6, and a ceiling. More seeds make an expected failure easier to keep, so it shows less about how often it misses.
- **A node's memory after many changes** is weaker during the changes, as [an earlier reading](weakened-tests-restored.md#those-of-this-round) found. We agree that a leak is still caught.
- **A follower outlasts its pipe.** The old test pinned the fault, and its exit code is still demanded of a follower with no rules.
- **The courier's list** is still exact, and has the four repeats.
- **The audit's gaps, skipped rows, posts and jams** are narrower than they were. A forgery's late answer is only a remark, as before.

## Later changes

We read two more, and none of those that came after them.

- **A new spool replaces no logged value.** Two tests wanted a differing value as an import, and now want it in `skipped`, behind the same gap. That is right: one row under an earlier `offset` looks the same, and would rewrite a true crest. A true correction then needs the officers, and the gauge says so.
- **`liars_cannot_stand_in_for_nodes_that_…`** also waits for over ten rounds before it forbids a fresh view. By its author's count that adds a fifth of a second on an idle machine, and the assertion is the same, so it is as strict.
