# `restore propose` refused a right clock

**Found by** the audit's plan `retention`, whose nodes' clocks run days ahead. [Dating restores](bug-lost-receipts-verify-after-a-restore.md) had caused it.

## How it showed, and the cause

`propose` said "set the clock" on a machine whose clock was right, since it took the archive's log time for the truth. The only way on was to set that clock ahead too, and the next restore then had to outdo the false date.

## Options

| Option | Verdict |
|---|---|
| Take the later of the clock and the log time | Two tries from one archive get the same date, so the first one's receipts verify again |
| Always take the clock | One that is behind can date a second try before the first, with the same result |
| **Stop, name both causes, and take the operator's `--date`** | Chosen. The two causes give the command the same inputs |

## The fix, and its cost

The refusal prints the very option that goes on with this machine's time. `--date` also gets past an earlier restore that was dated ahead. Holders see the date before they sign, as before. It costs one more run of the command.

## Test

`restore_dates::a_valley_whose_clocks_were_ahead_is_restored_at_the_true_date` failed on the old program.

At first the advice named a literal time. An independent test repeated that command for a second try, and both tries' receipts verified. The advice is now `--date now`. A time that is typed twice [is refused](bug-two-restores-with-one-date.md).
