# A pressure was signed as a level

## Who found it, and how it showed

An independent test of loggers' formats left it as a lead. `Level 29.9 inHg` was signed as 29.9 m, with exit code 0.

## The cause

A word that is no known unit passes for the next label.

## The fix

Seven more units of pressure are known.

## The test

`a_pressure_is_no_level` failed before the change.
