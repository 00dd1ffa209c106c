# N11. A stranger took a node past 128 MB

Status: fixed.

## How it showed

From one address, a client opened many small HTTP/2 requests, withdrew four in five, and then asked for pages that did not fit in the gaps. An idle node held 135 MB after about a second.

## The cause

Connections were closed only by the count of allocated bytes. The kernel cannot take back a page on which one small block is left, so the process grew while the count stayed under its limit.

## The fix

The node also closes connections, by the usual order, while the kernel's figure stays 32 MB over the limit after a trim.

The first try did so at 36 MB over, and only while the count was over three quarters of the limit. It peaked at 121 MB. By reading, it would also have closed every gauge again and again if the protocol, and not the clients, had made the process large.
The condition is now that clients hold more than the 8 MB which they are always allowed.

## The test

`a_stranger_that_leaves_gaps_in_the_heap_takes_no_node_past_its_memory`, in `crates/tidewatch/tests/cli/memory.rs`. The node of `01c2cc0` holds 131.5 MB in it.

## Attempts to break it

The first reproduction was repeated with one request kept of every 3, 5, 10 and 20. The peaks were 117, 116, 110 and 102 MB.

A second reader (a model) spread the small requests over up to 171 addresses, so that the client with the pages was closed before them, and laid three waves on top of each other. With one request kept of every 4, 8 and 16,
the peaks were 117, 115 and 108 MB. The tests of `memory.rs` passed three times side by side on four cores.

## What it cost

One more look at the process's size for each millisecond of work. In a node that is so large for other reasons, clients are left 8 MB between them.
