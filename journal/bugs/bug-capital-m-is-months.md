# `10M` was ten months

A reading of the code against its libraries found it. Under `silent_after = "10M"`, a gate said `clear` for a gauge whose last reading was three days old.

## The cause

`humantime` takes `M` for months. It also passes over blanks within a number, so `1 30m` was 130 minutes. A rule's four times had that parser, and so had `--stale-after`, `history --since` and `--until`, `archive copy --every`, and three `--timeout` options.
All other lengths of time are plain numbers, with the unit in the key's name.

## The fix

All go through `tidewatch_rules::duration::parse`, which refuses both forms and says what to write. Taking `M` for minutes would have changed, in silence, an `expires_after` that did mean months.
The price is that a rules file with an `M` stops its follower's next start until it is edited.

## The test

`no_file_or_option_takes_a_capital_m_for_months_or_joins_two_numbers` in `cli/rule_changes.rs`.
