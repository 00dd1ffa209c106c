# What a panic ends

## The problem

Release builds had `panic = "abort"`, since a node with a broken invariant must not vote. But HTTP, CoAP and the page run in the same process, with a dozen libraries that parse strangers' text. [One of them panicked](../bugs/bug-one-request-kills-a-node.md), and four requests stopped a valley.
Twenty-eight fuzz targets had missed it. One reached that parser, but the panic needs all twenty digits of 2^64 - 1 and fractions that add up to just one second, and no comparison in the code leads a fuzzer there.

## The options

| Option | Why, or why not |
|---|---|
| Mend the parser, and keep aborting | The next library would do the same |
| Serve clients from a second process | The strongest, but clients read the store's memory and wait on the protocol's thread, so it is a redesign |
| Unwind everywhere | Tokio would swallow a panic in a chore or a disk's job, and the node would go on without it. Debug builds did just that, so tests and releases differed |
| Go by the panic's file, and abort in `store` and `protocol` | A client's bad index that met an assertion in the store's reader would still kill the node |
| **Unwind, and have a hook abort unless the thread is working for a client** | The default stays safe, in every command, and the exceptions are five calls that can be read |

The hook aborts before any unwinding, so no destructor runs and no lock is freed after a panic in the protocol or the store. A build that cannot unwind fails to compile.

| Work for a client | After a panic |
|---|---|
| A connection's turn | That connection is closed |
| A read on the disk's threads, or a scan for old receipts | Its requests get an error |
| CoAP | The endpoint begins anew, and gauges repeat their open requests |
| The page's rules, which officers write | Waiting requests fail, and all is worked out anew after 5 s |

Readers do write to the store's caches of checked hashes and pieces. Those are single insertions under a lock, and nothing that is voted on is read from them unchecked.

## Finding the next one

A test now puts the ends of each integer type, and of dates, into every number of every fuzz target's texts. With two new targets, for typed words and for station lists, it found no further panic. It did find that a declaration's file takes an integer of 2^63 which `--declare` refuses, and that is harmless.
