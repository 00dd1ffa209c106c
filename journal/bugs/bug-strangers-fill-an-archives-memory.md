# A stranger with no token filled an archive's memory

Status: fixed.

An independent test of the listeners opened 60 HTTP/2 connections to an archive, sent 8,000 requests on each, and took none of the refusals. The process grew from 17 to 580 MB.

An archive borrowed a node's code for one connection, but not the server that bounds them all. It now uses that server, with its limit on connections and its fair turns.
A node limits its whole heap. An archive holds up to four segments of 30 MB and a copier's besides, so the same limit would close honest nodes' connections while it copies. It therefore limits what its clients hold, to 64 MB.

Its connections now take turns on one task. Segments are still read and hashed on others.

`strangers_with_no_token_do_not_fill_an_archives_memory` reached 335 MB before, against a limit of 128.
