# Trials that CI never ran

## The problem

Sixteen trials in Python, 2,200 lines with their own harness, cut the power of real gauges, followers and nodes. They had found at least eight bugs. CI never ran them, so they had rotted: after the gauge's contract and the stated periods, six of the sixteen failed.

We traced all six before we touched them, since a loss would have looked just the same.

| Trial | Why it failed |
|---|---|
| Files, followed files and a broker | Their rows had no times, which is now refused with its cure. One file also lacked its last line's end, and the gauge named that line |
| Values | Its rain had no period |
| An operator's day | Its gauge reported once, and is now in doubt after 34 s. It also began a second log in a way that the stamps now refuse |
| | That refusal left a begun store behind, so its own cure then failed. This was a real bug, and is fixed |
| Restarted followers | All five followers agreed on all 733 documents. Only its floor of 400 alerts from gauges in disorder was missed, with 215 |

## The options

- **Run them in CI as they are.** That keeps a fourth way to start a valley, a second signer of readings, and two more Python packages.
- **Port what no other test has,** into the harness of the command's tests. We chose this.

## What was ported

Only these trials tore the unsynced sectors of real processes, made their calls to the disk fail, stopped a real node's clocks, raced two changes under kills, or altered a copy under `audit`. Those are now eleven tests, with dated rows. They take about six minutes of one test's slot, and mostly wait.

As a control, we made each sync keep nothing. The three tests that we tried then all failed: the nodes' within 6 s, and two of the gauge's by missing rows.

## What was given up

- The gauges' tests have 24 gauges each, where the trials had 60 to 100.
- No test cuts the power in the middle of an upgrade. Old folders are still opened by the tests of the migrations.
- No test has TLS together with a restore that loses entries, or follows an Echo value for its 20 minutes in real time.
- The slow `clear` beside a flapping gauge had only a timed check, and now has none.

The other trials had come to repeat tests that were written for the bugs which they found.
