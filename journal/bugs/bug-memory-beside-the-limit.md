# The page's rules, and abandoned requests, took memory past a node's limit

## Who found it, and how it showed

Our own benchmark had a watched node at 126 MB against its neighbour's 84, and nothing bounded that. An independent test of the listeners suspected the second fault from reading.
With the disk's reads hung, 200 clients then each posted 1 MiB to `/v1/roster/changes` and left, and the node grew by over 100 MiB.

## The cause

The rules' memory was left out of `limits.memory_mb` on purpose, so that opening the page would close no gauge's connection. A posted body belonged to its job in the disk threads' queue, which closing its connection did not reach.

## The fix

The rules may hold what the rest of the node leaves of the limit, and 12 MiB at least. Past that they stop reading back for five minutes, and begin again near the log's end, from each gauge's newest reading.
The page then names the limit, `rules_failing` is 1, and no rule is `clear`. Counting the rules with everything else was the other option, and would have put a viewer before the gauges.

A queued job now holds its work only weakly, so that goes when its client does.

The same tester thought that HTTP/2 pings keep a connection with no login open for ever. By reading they do, and we left it: so does a request to `/livez`, and such connections are closed first when room is short.

## What it costs

A valley whose rules need more than is left must raise the limit before its page can be green. Until then an alert on a sum or a rise may show as `unknown` there.

## The tests

`rules_that_outgrow_the_memory_limit_say_so_and_keep_their_alerts` runs a real node with a limit of 16 MB. We first tried to pass 128 MB under the default limit, but 40 rules over eight gauges reached only 93 MB, and took 46 s.
`a_body_that_waits_for_a_hung_disk_is_freed_when_its_client_leaves` has the second fault. Both fail on the old code.

## Attempts to break it

An independent test gave 4,000 gauges 20 minutes of readings under the example's rules. With the default limit the page showed `unknown` for a rise, where the earlier node showed `alert` and took 204 MB. That is open.
