# How do a PLC, a pager and a database get what a follower knows?

## The problem

A trial as a new user drove a PLC from a shell loop around `mbpoll`, and had to write the safety logic by hand. It found no way to page anybody.
Its pipe from `follow --bookmark` into `\copy` lost 1,149 of 2,000 rows at a restart of the database. `--into` has since mended that loss, but it starts `psql` for each batch and leaves the repeats to the user.

## Modbus

**The follower is a server, and writes to no PLC.** A client that writes a coil leaves its last value there when it dies. A PLC that reads sees the failure itself.

| How a rule gets its address | Why, or why not |
|---|---|
| Its place in the rules file | A rule that is put in front moves every other. A gate then reads another rule's `clear` |
| A hash of its name | Addresses collide, and no block read covers them |
| First come, and kept in the bookmark | Two followers differ, and a lost bookmark deals them anew |
| A key in the rules | Whoever edits the rules could swap two, and the wiring belongs to one site |
| **`--register 1=NAME`** | The electrician's table is stated where the wiring is. A name that has gone reads as unknown |

Zero is *unknown*, since a PLC's memory starts at zero. The heartbeat never takes the values 0 to 9, since Modbus tools count from 0 or from 1, and a heartbeat that is read one address off must not pass for `clear`.
The heartbeat counts the states that the follower's own loop issues, so it stops if that loop hangs while the server lives. The state's life is checked at each request, so a request that waited through a `SIGSTOP` gets *unknown*.

`tidewatch gate` also survives a pause of the whole machine with its clocks, by waiting a second or two for a newer view. We weighed the same for Modbus and did not build it: `mbpoll` gives up after 1 s by default, so a client that connects for each poll would never see `clear`.
The manual's logic for the PLC waits 6 s after a lost heartbeat instead.

**The wrong guess was that `tokio-modbus` would be the server.** Its version 0.17 decodes a request before the service sees it, and indexes the coils of a write by the count that the request claims. A frame of 13 bytes would so panic, and a release aborts on a panic.
We found that by reading its codec, and the frame is now in a test. It also has no bound on connections. The four reads take about 40 lines here.

## The webhook

| Where an owed alert waits | Why, or why not |
|---|---|
| In the bookmark's outbox, like a file's | A dead receiver would hold up that subject's other documents. Unsaved alerts are not there at all |
| Among the broker's refused documents | Those keep only the newest of each subject, which is not "each at least once" |
| **As a file beside the bookmark** | The bookmark's format stays, a restart needs no node, and an operator can see and delete what waits |

One queue keeps the order, so that no all-clear overtakes a later alert. But one body that a receiver refuses for ever would then silence it for ever. So 400, 409, 413 and 422 let later alerts pass, and all else holds the queue.
If the disk refuses the file, the alert is posted from memory, and the bookmark keeps it among its unfiled documents.

## PostgreSQL

| How repeats are kept out | Why, or why not |
|---|---|
| The bookmark, and `on conflict do nothing` | `COPY` cannot do that, so each row is written twice. A restored backup lacks rows for ever, and rows that the user deletes may return |
| **The place in the database, moved by compare and set in the rows' transaction** | Every failure has one cure, which is to read the place again |

The feed has a follower of its own, since its place is the database's and not the bookmark's. So a gate's follower can stay light, and never waits. The cost is that a whole-log follower with `--postgres` reads the log twice.
The test drops the primary key, so that only the place can keep out repeats. It runs the server with `synchronous_commit=off`, so that a crash loses commits which the feed has seen succeed.

The first design stored 167,000 readings a second against an aim of 50,000, so nothing was tuned, and `COPY`'s binary form was not tried.

libpq's default, `prefer`, takes any certificate or none. Here a server on another machine needs verified TLS unless the URL says `disable`.

## A sensor that speaks Modbus

The trial piped `mbpoll` into a gauge, and got bursts of 83 buffered values that were each dated as fresh.
The gauge now polls by itself, with the client of `tokio-modbus`. It writes each poll as a row of JSON, dated when the request left, into a pipe of its own. So units, failure codes, counters, a full disk and a kill are all handled by the code that handles a logger's pipe.
A source that handed rows straight to the spool, as MQTT's does, would have needed its own counters' state.

A register's table, address and type have no defaults, since a wrong one gives a plausible number. Each poll makes a new connection, which costs a round trip, and leaves no late answer to pass for a new one.

## What a second person's check found

- A receiver refused an all-clear once with 409, took the next alert, and then got the old all-clear last, in a flood. The test of refusals had asserted only that nothing is dropped. To hold later alerts back would let one bad body silence a gauge. So a refused one is tried before each later one of its rule and gauge, and is set aside once such a one is taken.
- A running feed made new tables between `createdb` and the restore of a dump. The dump's readings then failed to load, and its place became a second row. A feed that looked between a restore's tables and its rows ended for good. The test had imitated a restore with `update` and `delete`. A run now makes tables only once, and waits for a place.
- After a restore of the valley that lost entries, the feed stopped, and nothing named a cure. The manual now has one. The feed does not delete those rows by itself, since they may be the last copy.

## Size

About 1,300 lines of source came, and none went.
