# What may a bookmark pass?

## The problem

`follow --bookmark` called an entry exported once `write` had taken it. For a file that was right, since the file is synced before each bookmark. For a pipe it meant only that the kernel had the bytes.
A reader that took 50 rows, hung and died got 50 of 200 readings over two runs. A pipe into PostgreSQL's `\copy` lost 1,149 of 2,000 at a restart of the database.

## The options

| Option | Rows left in the pipe | Rows that were read and not stored | Taken |
|---|---|---|---|
| Ask the pipe how many bytes are unread (`FIONREAD`), and hold the bookmark back by those | kept | lost. `\copy` reads all at once, and commits only at the end of its input | no |
| The same, and also stay some seconds or rows behind | kept | lost beyond any margin | no |
| Take a clean stop with an empty pipe as confirmation | kept | lost if the commit at the end of input fails | no |
| Refuse a bookmark with a pipe | kept | kept | no: it stops feeds that work, and followers whose gates matter more than their printing |
| A pipe confirms nothing, so each start writes its entries again | kept | kept | **yes, as the default** |
| The reader writes its last index to a second file or descriptor | kept | kept | no: no loader that exists does so, and `--from` already serves one that knows its index |
| Run the loader for each batch, and take its exit code | kept | kept | **yes, as `--into`** |

The first three were only reasoned about. Each would pass the case of 200 rows, and each loses the case of the database, which is the one that people have.

The default has a price: a feed into a pipe repeats all of its past at each start. Its reader had to drop repeats already, so it stays right, and it is told at each start how to stop them.
The pipe's place is a field of its own in the bookmark. With one place for all, a broker beside a pipe would have got the whole log again too.

A batch reaches its command as a file in memory. Through a pipe, a follower that was killed would have ended the command's input in the middle of a row, and the command would have stored `3.4` for `3.45` and exited with 0.

The reader of 50 rows now gets all 200. With `--into` and PostgreSQL 15, 2,000 of 2,000 readings arrived once, through five crashes of the database and two kills each of the follower and of a node.

## The rest of the kind

| Receiver | Found | Now |
|---|---|---|
| A file that is deleted, as when a rotation compresses it | Every write and sync succeeds, so all later entries were lost in silence | It counts as a failed sync |
| A broker | Its acknowledgement is a confirmation, and was already waited for | As before |
| A broker's subscriber that is behind | The broker acknowledges a document and drops it | A document from amid a backlog goes again once that is over |
| A folder of alerts that is moved aside | Documents waited, because it looked like a disk that is not mounted | The folder that held it tells them apart, by device and inode |
| `tail`, and Python | They keep no place | Their pages say when to keep one's own |

To repeat every document was the simpler rule, but a siren that does not drop repeats would then sound twice on a quiet day. So the follower reckons the queue of a subscriber that takes 100 entries a second, and repeats only when that is half full.

## Reading again

Repeats make reading the past common, and those pages were checked against any valid seal. The seals of a log that was lost with its machines are valid too, so an export could go on in another log before its follower had noticed the fork.
Pages are now tied to the head that the follower holds. A consistency proof for each page would have doubled the round trips. One request gets that head's tree, and each page's own proof then leads into it.

A wrong guess: we also handed that head to the light follower that reads the past for the rules. It cannot hold an update against a head beyond it, so that showed nothing, and it failed a test whose nodes serve updates and no pages.

With the tests that stand beside them, 544 lines of source came and 140 went.

## What an independent check found

No row was lost of 2,400, through ten stops and kills of three followers, two kills of a node, a loader that failed or died in a fifth of its runs, a pipe whose reader left, and rotations.

A light follower's reading of the past and a document's receipts were the last reads that any valid seal could pass. Each update of the past now needs a consistency proof into the held head. A document's seals need one too, which costs a round trip unless they are of that very head.
We did not make a document wait for that proof for good. In an outage the nodes that are left may have the flood and lack the follower's head, and a warning matters more than its receipts. So it goes out after 3 s at most.

## Finer points

- If an export's file is deleted, the follower says so, and its next start writes the lost entries again. If the follower may not read its file, a power cut can leave one broken line, and that entry comes again.
- A folder of alerts that is moved or deleted is made again. If its disk or its parent is away, documents wait until that is back. A waiting document keeps the wording of the rules that raised it.
- A broker may drop messages for a subscriber that is behind. So a document that went out amid a backlog is published again about 10 s after the backlog, and after 1, 4 and 16 minutes while that lasts, unless a newer document has replaced it.
- Forwarders of CAP may drop a `resource`, which is why the first receipt is a parameter too.
