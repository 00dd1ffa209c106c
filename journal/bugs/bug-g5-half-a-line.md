# G5. Half a line was signed as a value

Status: fixed, but for [what no gauge can tell apart](../../docs/gauges.md#what-no-gauge-can-tell-apart). [The declared input](../decisions/declared-input.md) and [the new spool](../decisions/one-store-one-commit.md) have since replaced the code below, and some of its expected failures.

## How it showed

A gauge that was killed and started again on a pipe with over 8 kB waiting began in the middle of a row. `1.250` was logged as 250 m, and 1,109 rows that had
been read ahead were lost. And a logger that died in the middle of `12.52` had `1` signed, with exit code 0.

## The cause

The gauge read ahead into a buffer and a channel, which died with it. It also took the end of the input for the end of a row.

## The fix

The gauge looks at up to 4 KiB of its input without taking it (`tee` on a pipe), stores the rows, and only then takes the bytes (`gauge/lines`). The spool's file
`input` holds the header and the unfinished row, both before and after that read. At the next start on the same input, the input shows which holds: a file by its
position, a pipe by the file `input-taken`, into which the kernel moves the bytes in one step, and a socket by its next bytes. A read that was not taken comes
again, and [its mark](bug-g6-k2-mqtt-twice.md) shows which of its rows are stored.

A serial port or a named pipe may lose bytes while no gauge has it open, so there a row that was begun before the restart is skipped, with the reason.
A last row with no newline is refused on a pipe, with exit code 1, and signed in a regular file. Every refused row [is kept](bug-g15-unknown-header.md).

- **A socket or a serial port** is read into a mapped page of a file in the spool (`lines/page.rs`), so its bytes leave the input and reach the file in one system call. For a socket the page
  shows that a read was taken. For a port it holds the read until that is stored, and the next start delivers it again. After a reboot, or with another port, the page proves nothing, so its bytes are kept as a comment in `skipped`.
- **A serial port that has something to read within 500 ms of the start** may have been opened in mid-row. The time that those bytes took on the wire, by the port's speed, is added to that. Its first line is then refused if it begins with a bare number that is read. A pseudo-terminal drops nothing, and is exempt.
- **A file that has grown** is read on from the gauge's place, if a hash shows that it still begins with what was read, and every row of that has its own time. The place is kept in `input-saved` once all is saved.

## The test

`a_gauge_that_is_restarted_on_a_pipe_does_not_begin_in_the_middle_of_a_row` and `a_row_that_is_cut_short_by_its_loggers_death_is_not_signed` fail with `01c2cc0`.
These, in `cli/gauge_lines.rs`, fail with the first fix too: `a_regular_files_last_line_needs_no_newline`, `a_gauge_that_is_killed_again_and_again_on_a_pipe_logs_each_row_once`,
`a_gauge_that_is_killed_in_the_middle_of_a_row_goes_on_with_that_row_under_its_header` and `a_row_whose_beginning_was_read_from_a_named_pipe_before_a_restart_is_refused`.

`a_kill_loses_no_row_that_was_just_read_from_a_serial_port` and `a_kill_between_twins_on_a_socket_loses_neither` were expected failures at `65501da`, and have the same assertions.
`a_row_that_was_on_its_way_when_a_serial_port_was_opened_is_not_signed` and `a_file_of_dated_rows_that_is_added_to_between_starts_is_logged_once` show the other two mends, and
`a_file_that_is_written_anew_loses_no_row_that_looks_like_an_earlier_one` guards the other side.

## Attempts to break it

The first fix read one byte at a time and refused every last row without a newline. It did not survive: it refused the last row of an ordinary CSV file, a kill
between two writes of one row still had the second half signed, and a kill lost up to 256 rows that had been read.

The present fix was fed 20,000 rows under a header, in pieces of 1 to 30 bytes, while the gauge was killed or stopped at random: 134 times with rows that all differ, and
203 times with rows that are all alike. Each time the log held each row once, in order. On a raw pseudo-terminal, a kill in mid-row cost that row, with its reason.

Its first form went by a pipe's next bytes alone. By reading, a kill just after a read was taken then lost the next one, if it was the same. `a_kill_between_twins_on_a_pipe_loses_neither`
showed that, and `input-taken` mends it.

A second reader (a model) fed 2,500 rows under a header in pieces of 1 to 12 bytes, with 70 to 83 kills and stops in each run. On a pipe each row was logged once, also when `input-taken` or `progress`
was deleted at every stop. With `messages` deleted at every stop, 22 were doubled and none lost. With `input` deleted, the header was forgotten and the rain was signed as levels, so the guide now says to give `--columns`.
On a named pipe 63 rows were lost, each with its reason. On a pseudo-terminal, in two runs, 141 were lost, of which 9 without a word. Neither had a row changed or doubled. No real power was cut.

That reader also found two holes, and mended them. A file that was opened anew after a kill, as `< rows.csv` does, was read from its beginning and logged twice. The gauge now goes back to its place if the file's
inode, length and time of change are the same, and keeps that place until all is saved (`a_file_that_is_given_again_after_a_kill_or_a_stop_is_logged_once`). And a port that hung up lost its header, so that rain was then
signed as a level (`a_port_that_hangs_up_keeps_its_header`).

A further reader stopped a gauge during an outage, and gave it the same name again. A file that was rewritten or replaced lost no row, and one that was added to was read from its beginning, as the guide says.
But inode, length and time do not prove a file unchanged. A file under `/sys`, as a sensor's driver gives, went from `9999` to `102500`, and `0` was signed. One that was changed through `mmap` lost all its new rows.
A hash of the contents must now match too, and a file whose length is not that of its contents is never resumed. Both cases then logged the right rows. `a_file_of_the_kernels_is_a_new_input_each_time` fails without that.
The case of `mmap` has no test.

A last reader made one sector of the input fail, on real processes. A file that could not be hashed passed for a new one, so three starts logged 261 readings for its first 87 rows, where the gauge before the hash logged 87.
Such a file is now refused before any of it is read, and the same three starts logged none. `a_file_that_cannot_be_read_through_is_not_taken_for_a_new_one` fails without that.

A second reader of that mend killed a real gauge on a file of 3,000 rows while the nodes were frozen, made its first read fail at the next start, and started it a third time. The second start was refused, and the gauge's last number was 3,000,
as it was before the mend. An empty file, a deleted one, one without a last newline, `/dev/null`, a pipe, and files under `/proc` and `/sys` were read as they should be. A driver's file whose read fails was refused. Nothing broke.

The author of the page and of the growing file fed real gauges a row every few milliseconds for 50 s, and killed or stopped them at random. Each log held every row once, in order: on a raw pseudo-terminal
with 20,512 different rows and 240 restarts, and with 20,731 mostly equal rows and 258; on a socket and on a pipe with about 12,800 mostly equal rows, each written in two pieces, and 270 and 256;
and on a file that grew to 21,243 dated rows, with 150. No real serial port was tried. By reading, the first form lost a dated tip whose file was written anew with the same row
in the same second. A file that is written anew with the same contents is now a new input.

A second reader added to a file of dated rows, also by half rows, and rotated, truncated, rewrote and touched it, in 279 random steps with kills and stops, on a spool of `65501da`. None of 22,128 rows was lost.
14 half rows at the file's end were signed, which the guide warns of, and by reading `65501da` does the same. A pipe and a socket that `65501da` had begun were each logged once through 125 and 130 restarts.

That reader also cut the power, by shutting an ext4 down without a flush and giving the next gauge a new boot identifier. A growing file lost no row, but 46 cuts turned its 9,200 rows into 41,724 readings, since the gauge's place was never synced.
It is now synced after each read of a file, and 45 cuts turned 9,000 rows into 9,456. `a_power_cut_does_not_have_a_file_logged_again` records what is synced through a preloaded library, and fails without that.
A cut between the storing of a read and that sync still had the read logged twice, since the note that it was pending had not been synced. That note is now synced first, which costs two more syncs for each 4 KiB of a file.
`a_power_cut_just_after_a_read_of_a_file_does_not_have_it_logged_again` had each of its three rows logged twice without that.
Another reader showed that this was not enough: 150 cuts, aimed at the moment of storing, doubled 14,635 rows of 30,000, since a file's marks were not synced either. They now are, for one more sync a read
(`the_marks_of_a_read_of_a_file_are_synced_with_its_rows`). With that, 269 aimed cuts and 110 at random left each of 75,800 rows in the log once. That reader had proposed the mend.
A stand-in for it, `chattr +S` on the marks, had doubled one read in 138 cuts, which was not traced.
A first batch of those runs stopped short of the file's end. They ran side by side in one mount namespace, so that each kept the others' dead file systems alive. Two of their disks were mounted anew, and no row was missing.

The rule of 500 ms was only read, and given an expected failure. It sets aside true rows that `65501da` logged, but it was kept, since a false level is worse. The two tests that were expected failures have their old inputs and assertions.

A third reader broke that rule. Unless it is set to raw, a port shows no byte of a line before its last, so the end of a long row on a slow line came after the 500 ms. A terminal outside `/dev/pts` stood in for a port, and was given paced characters.
With rows of 38 bytes at 300 baud, and of 108 at 1,200, all 5 half rows were signed in each run. The time on the wire is now taken off the silence, to the nearest 100 ms below. Then none was signed, and none of 10 whole rows was set aside that came after 1.2 s of silence.
Runs in raw mode and at 9,600 baud gave the same before and after. `half_a_row_that_is_slow_to_come_from_a_serial_port_is_not_signed` fails without that.

A fourth reader tried that mend on such a terminal, raw and not. A stop on a silent port ended within 0.1 s, and a whole row after a kill in that silence was logged. A torn row stayed refused through a start that saw no byte,
and so did a half row that came while the gauge was frozen. But short pauses add up on a port that is not raw: with 150 ms before each character at 9,600 baud, `250` was signed. In raw mode it was not.
The gauge then sees just what it sees of a whole row after a silence, so that is the second pair below. The test's `setsid` and `stty` are in packages that Debian 12 marks as essential.

That reader weighed a silence of a few characters in place of the 500 ms, so that fewer whole rows are set aside, and did not build it. The gauge sees when bytes leave the driver, and not when they were on the wire. A USB adapter may hold them for up to 255 ms,
and a radio modem for a packet's time, whatever the port's speed. So `250` after 100 ms of silence is a whole row in one history, and the end of `1.250` in another.

That reader also cut the power 86 times under a growing file, and each of 17,200 rows was logged once. So was each row on a socket and on a pseudo-terminal, through 101 and 97 restarts.

A fifth reader attacked the synced note and marks as built, at `ad12451`. 137 power cuts, most of them aimed at the moment of storing, left each of 16,507 dated rows in the log once. By reading, three holes remained, and each has a test in `lines/tests.rs` that fails without its mend.
A bookmark can be torn, which is [O11](bug-o11-file-logged-twice.md). FAT numbers its files anew at each mount, so an unchanged file passed for one that was written anew after a power cut; the inode is now left out after a boot, though no FAT was tried.
And a last row that was being stored without its newline was logged again if the newline came before the next start. A fourth hole was in [a pipe's marks](bug-g7-full-disk.md).

That reader sought what a truncation leaves behind, in 50 rewritings each on ext4, XFS and Btrfs. Inode, birth time and generation never changed, and on Btrfs nor did the place that is reported for the first block. A block past the end was freed by each of four ways to truncate, on all three.
So that reader had the gauge give a growing file of rows without times a tripwire: one block past 1 TiB, whose presence at the next start showed that the file had not been truncated. With it, about 17,000 rows were each logged once, but for the first, through about 130 power cuts on each of the three.

A second reader broke the tripwire, and it was undone. A file that was not truncated may still have been overwritten. A logger wrote one to five equal tips of rain from the file's beginning, with a real gauge after each. `ad12451` logged all 15, and the gauge with the tripwire 6.
It had also set the file's time of change, which a logger or a backup may go by. `a_file_without_times_that_is_overwritten_with_the_same_rows_and_more_loses_none` guards both. The other mends of that change are kept.
A third reader found nothing of the tripwire left in the code or the guides, and checked the two tests that changed with it. The one that was dropped demanded just what loses these rows, and no released version had it. Its case is a known issue again.
`a_file_that_is_written_anew_for_each_reading_has_each_logged` has its old rows and assertion. It lost only the check that no tripwire was laid, and the new test checks that the file's time of change is left alone.

That reader also tried to keep the first row from a port, if it has the form of the next row and no longer number that ends in it is nearer to that. On three made-up series of 200,000 rows, that kept 93 to 98% of whole rows.
But of all the ways to cut those rows, it signed a false value for 0.2 to 0.8%: a level about zero without its sign, `0.2` for a shower of `10.2`, and the end of a spike. So it was not built.
A port that a parent holds open between two gauges drops nothing, and a lock on it could show that. But a flush of the port in between would not show, and would have half a row signed, so that was not built either.

## What it cost

`printf 1.25 | tidewatch gauge` is refused, since it cannot be told from a logger's death. Each read costs a few small writes that are not synced. In one run each, 30,000 rows
took 4.1 s, as with `01c2cc0`. The spool has two new files, and `Source::lines` takes a file and the spool's folder. A regular file is read once more at each start, for its hash.
If that fails, the gauge exits with 1 and hands in nothing, until it is given another input or none.

The page takes `unsafe` code, and the spool has three more files. A true first row from a serial port is set aside if it is a bare number and comes within 500 ms of the start.
A file of dated rows that is given again untouched is no longer logged again, and is parsed twice more to learn that. A port's rows take a second sync, and each read of a file several more.

## What is left

No rule is right for both histories of any pair.

- `250` at the opening of a port may be a whole row, or the end of `1.250`. The rows after it do not tell, since `250`, `251` is also what is left of `1250`, `251`. To set it aside loses no more than a start half a second later would, and a false level cannot be taken back: `known_issue_a_whole_row_that_comes_as_a_serial_port_is_opened_is_set_aside`.
- On a pipe, `250` and `1.251` may be two true rows, or what another program passed on after it opened a port in the middle of `1.250`. The bytes and their times are the same. To refuse each first row would refuse
  `echo 1.25 | tidewatch gauge`. So it is on a port whose logger pauses for 500 ms within a row, at once or, unless the port is raw, in all, and if a second logger goes on after a dead one's half row.
  The test is `known_issue_a_row_whose_beginning_never_reached_the_gauge_is_signed`.
- A file held `1` and `2`, and now holds `1`, `2` and `3`. It was added to, or it was overwritten with three new readings. Both leave the same inode, times, blocks and bytes. Nor does a long beginning tell,
  since a counter of rain that starts anew each day repeats one. The gauge reads it all, since a doubled reading is better than a lost one: `known_issue_a_file_that_is_added_to_between_two_starts_is_logged_once`.

One more case could be told apart, and is not. A spool has one bookmark, so a gauge on another input replaces that of a pipe that was left unfinished. A real gauge took `25` from a pipe and was stopped, another ran on a second input,
and a third then logged the pipe's `7` as a level, and exited with 0. So did `edfd33b8`. After kills on a full disk, 4 of 36 random stories with such a change of input also logged rows twice, and none lost a row.
The test is `known_issue_half_a_row_is_not_signed_though_a_gauge_on_another_input_ran_in_between`. A bookmark and marks for each input would mend it.
A smaller mend was built, which puts the bookmark aside and takes up its header and half row later. In 16 real runs with two inputs in turn it signed no false value, where `edfd33b8` signed 46 in four, and rain and flow as levels, since the header is forgotten too.
After kills it still doubled rows, and set whole ones aside. A second reader ran it on 32 real gauges, and found that after a kill within a header it signed rain as a level, where `edfd33b8` set those rows aside. No time was left to review a cure for that, so the mend is not in the program.
