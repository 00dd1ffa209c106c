# N4. On a hung disk a node stayed healthy, never stopped and grew

Status: fixed.

## How it showed

A node's syncs were made to hang under load. It could not vote, and said `healthy`. When 64 MiB of records waited it gave the disk up, but never exited: it printed nothing, served a frozen log, ignored SIGTERM, and held 160 MB.
In a quiet valley it would have been `healthy` for weeks. A hung checkpoint had no limit at all.

## The cause

Dropping the store joined the thread that was hung, before the node had stopped serving or printed its error. Waiting records were counted by their length and held with spare capacity.
And nothing measured how long a job had taken.

## The fix

The node stops serving first, waits at most 10 s for each thread, and shrinks the records. `machine/hang.rs` times all three kinds of job, and leaves out pauses of the whole node.

| After | Of | The node |
|---|---|---|
| 5 s | a sync of the journal | is `disk_stuck`, fails `/readyz`, and says so in its log |
| 60 s | any job | does the same, fails `/livez`, and no longer feeds systemd's watchdog |
| 300 s | any job | exits with its message |

## The test

`a_node_can_stop_though_a_sync_never_ends` and `a_node_on_a_hung_disk_is_soon_not_ready_and_later_not_live` in `crates/node`. With the puppet: `a_node_gives_up_a_sync_that_has_hung_for_five_minutes`,
`a_node_reports_and_then_gives_up_a_checkpoint_or_a_segment_that_hangs`, and for honest disks `a_slow_disk_shows_in_the_status_and_is_never_given_up`. All five failed with the fix taken out.

## Attempts to break it

The first fix relied on the 64 MiB, which another fix then kept from ever being reached, so the five minutes were added. A second reader found that this still left a node `healthy` for those five minutes,
and never noticed a hung checkpoint or a hung new segment. Either lets the journal grow until the disk is full. The table above comes from that review.

| Run, with four real nodes | Result |
|---|---|
| The first case, 1,080,000 readings in 159 s | `disk_stuck` throughout, its log level with the valley's, 62 MB at most |
| A quiet valley, the journal's syncs hung | `/readyz` failed after 6 s and `/livez` after 60 s. It exited with its message after 311 s |
| The same, the checkpoints' syncs hung | Both failed after 60 s. It exited after 311 s |

Another reader (a model) then tried the limits on honest nodes, in four real valleys at once on four cores of an overfull machine. No node gave its disk up or failed `/livez`.

| Run, under load | Result |
|---|---|
| One node, and then all four, stopped for 330 s while their syncs took 0.7 s | All were `healthy` about 2 s after waking, and none said `disk_stuck` |
| Syncs of 3 s, for 100 s | `healthy` throughout |
| Syncs of 10 s, for 330 s | `disk_stuck` half of the time, and `healthy` in the first 5 s of each sync |
| A node left without peers for 330 s | `stale`, with no wait for its disk |

## What it cost

There is a new condition, `disk_stuck`, and a new field in the status, `disk_wait_ms`. A disk that takes a minute over one job gets its node restarted by whatever watches `/livez`.
A program that embeds a node is left with the hung thread.
Reads and writes of the log that hang are [O3](bug-o3-hung-reads.md).
