# O16. A read that fails at a restart has MQTT messages logged twice

Status: open.

## How it showed

[`brokers.py`](../outside-check/edges/brokers.py) at `ad12451`, with seed 31 and `GAUGES=100`: one gauge logged 323 readings for 318 messages, and lost none. It had been killed, and at its next start every read of a slot but the first two failed with `EIO`.
The start after that could read again. Which messages are in flight at a kill depends on timing, so the seed alone may not show it again.

## The cause

By reading: a slot that cannot be read is taken not to hold its message, so the broker's repeat is stored anew. If the slot can be read later, that copy is logged too.

## What is left

No fix has been tried. The gauge errs on the safe side, since the slot may never be read again.

`known_issue_a_message_whose_slot_cannot_be_read_at_a_start_is_stored_again` shows it. To drop the repeat would lose the message if the sector is dead. A fix would rebuild the very entry from the repeat, under its old number, and keep it beside the bad sector.
That needs a note of each append that succeeded, since the number may have gone to another reading, and would then be signed twice. It was not built.
