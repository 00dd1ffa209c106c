# Races in the harness made sound tests fail now and then

Status: mended, though no refusal by CI is proved to have come from them.

An independent check of the unsteady tests found these. No assertion or limit has changed.

- **A broker was stopped before it could handle the signal.** Mosquitto listens first. With that moment held open, `a_first_start_that_never_reached_its_broker_leaves_no_gap` failed in 20 runs of 20 for that check, and in none once the harness waited for the broker to hang up on a client. It now does.
- **The thin link was thinner than its 512 kbit/s.** The relay slept for each packet, so every late wake-up on a busy machine was lost to the link. It now keeps a running deadline, and an idle link saves nothing up. This is the likely cause of one stale answer in 120 under double load.
- **A command that ended before it had read its input** made the harness panic.
- A valley's random seed is now printed, so that a failure can be replayed.
