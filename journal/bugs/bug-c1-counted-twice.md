# C1. `audit` and `sim --add` counted a copy twice, and a swarm ignored `--html`

Status: fixed.

## How it showed

[An earlier review](../reports/gate-review.md) left these. `tidewatch audit --node 0,0` said "All 2 copies are prefixes of one log" of one copy. `sim --add` added a tally to itself. `sim --swarm --html FILE` succeeded and wrote no file.

## The cause

Nothing compared the names, and only a single run has a page.

## The fix

Each is refused with its reason and a failing exit code. Folders and files are compared by their real paths.

## The test

The three tests in `crates/tidewatch/tests/cli/repeats.rs` fail without the fix.

`prefixes_of_one_log_pass` named one folder twice, to have two copies of one length, and so demanded this bug. It now makes a second folder with the same entries, and demands the same verdict.

## Attempts to break it

The commands go by names. A copy of a tally under another name is still added, and a folder and the node that runs on it count as two copies, which they are: the disk and what is served.
A drill on several machines still passes over `--report`, and says that `tidewatch judge` gives the verdict.

A second reader (a model) checked the change to `prefixes_of_one_log_pass`. It is as strict: it still has five copies, two of them of one length, in the same order, and demands the same verdict.

## What it cost

A script that names a copy twice now fails.
