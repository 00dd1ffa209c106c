# T13. Five seeds of the swarm do not drain their backlogs in time

Status: open.

## How it showed

After the freeze's 60 s, seed 2025801 has 955 readings left, 167477 has 27,073, 10723311 has 135,514, 2029930 has 166,699, and 11029221 has 306,697. At `01c2cc0` the figures were much the same.

## The cause

In four of them one or two gauges sign tens or hundreds of thousands of readings, and a gauge's backlog goes through one lane at a time, at 700 to 3,300 readings a second. In 10723311 the authors' links cannot carry the bytes.

## What was tried

[Many cures](backlogs.md) were tried earlier, and mended all the other seeds. These need a gauge's readings to be spread over lanes, which is another design. Nothing new was tried.

## The test

`known_issue_the_largest_backlogs_of_the_swarm_drain_in_time` runs the five until one fails, and is expected to fail.
