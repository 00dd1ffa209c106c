# Four ways to lose rain left no gap

An independent test of the gauges found the second and third. The others were known, and had been argued to be beyond mending. The rows are, but the silence was not.
Each test below failed before its fix.

## A pipe that ends with its gauge

A power cut takes what is in a pipe, what has been read and not synced, and what a full disk had pushed into `/dev/shm`. A kill of `logger | tidewatch gauge` takes the first of those. No gap was signed, and the audit had been taught to excuse the last second's rows.

Before it reads a pipe, socket or port, the gauge now commits which one that is, in which boot. It clears that in the commit of the last rows. A start that finds another one noted counts that as lost rain, after the rows that the intake still had.
A named pipe counts as another unless somebody has kept it open for reading. For dated rows the gap waits for the next rain, since a logger that starts over may bring them again.

Two other ways were weighed. To sync before taking bytes from the pipe, with `tee`, would satisfy the audit's old check and save no row, since the pipe dies with the power. To look only for a new boot would miss the killed pipeline.

It costs one more commit at each start on such an input, and after each crash a window in which the gauge's rules are in doubt. A gauge with no rain signs none.
The audit's mistreated gauge now has rain, and every value that a power cut takes must have a gap in its place. The test is `a_pipe_that_ends_with_its_gauge_leaves_a_gap_and_one_that_outlives_it_or_is_drained_leaves_none`.

## A gap whose number was taken

On an old copy of its spool, a gauge read `5 NAN 7`. It signed both readings again under new numbers, and dropped the gap, since any gap on a taken number was thought to stand for a damaged row that had reached the log after all.
A gap for lost rain is now always handed in, and gets a new number unless the log has a gap for its own. The test is `a_gap_whose_number_is_taken_gets_another`.

## Rain that is published at QoS 0

A broker keeps nothing at QoS 0, which is the default of `mosquitto_pub`. Of `1 20 3` mm across a restart the log had `1 3`. The gauge signed a gap only if the broker granted QoS 0 for the whole subscription.
It now stores, with the session, each topic whose last rain came at QoS 0, and signs a gap at each new connection while there is one. A level or a counter needs none, since its next message makes good the loss.
The test is `an_absence_leaves_a_gap_while_rain_is_published_at_qos_0`.

## A twin that passes for a repeat

A message with the DUP flag and the identifier and bytes of the last one is dropped. If the broker uses identifiers again at once, it may be a second tip whose first sending was lost.
A gap for every such repeat would put one after most kills, on brokers that count upwards and so cannot do this. So the gauge stores whether its broker has ever given a new message an identifier of the last 32.
From then on it sets such rain aside and signs a gap. The test is `rain_that_is_taken_for_a_repeat_leaves_a_gap_once_the_broker_has_used_an_identifier_again`. A twin of a broker's very first message is still lost, and keeps its expected failure.
