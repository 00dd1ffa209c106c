# Two stations in one file passed for one with a state

**Found by** a second reading before 2.0, which left it as a stated limit.

## How it showed

An unread field went from `Weir` to `Ford` as time went on. It was taken for a state for good, and the calm station's rows ended a true alert.

## The cause

`Weir, Ford` has the same shape as `calm, alarm`, and the only choices had seemed to be to sign or to refuse.

## The fix

A row whose unread word is not the first is signed between gaps, with its rain, since to skip that would lose the alert of an honest logger's first storm.

## Test

`a_word_that_changes_as_time_goes_on_is_signed_in_doubt`.

## What it costs, and what is left

An honest logger is `unknown` while its state is not the first, until `remarks` lists the field. Two stations' rain still mixes, between gaps. Names that are numbers, or have under three characters, still pass for a state: every signal strength and pressure would otherwise blind its gauge. That is `known_issue_two_stations_with_short_or_numeric_names_that_take_turns_are_told_apart`.
