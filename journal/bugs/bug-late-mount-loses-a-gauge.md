# A gauge of a config never started if its key came late

## Who found it, and how it showed

An independent test of the gauge found it on real nodes. A key or a declaration was on a disk that was mounted after the service had started. That gauge was never tried again, and the service stayed up for the others, so nothing restarted it.

## The cause

Both files were read once, outside the loop that starts a failed gauge again.

## The fix

Each start reads what has not been read yet. A key that comes late is still refused if another gauge has it. Neither file is read again once it has been, so that a failure does not put a half-made edit in force.

## The test

`a_gauge_starts_once_its_key_and_declaration_can_be_read_unless_another_has_that_key` failed before the change.
