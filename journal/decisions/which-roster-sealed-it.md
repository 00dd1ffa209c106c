# What `verify` says about the roster

## The problem

Whoever has a quorum of retired keys can forge a receipt under an old roster. `verify` asked the nodes for a later one, and had two faults.
With no node in reach it printed `verified` with no reservation. And one liar's bare word of a later roster left every true receipt `UNVERIFIED` while another node was down.

## With no node in reach

A true receipt of a valley that never changed, and a forgery by the keys of one that has, are the same bytes to a verifier that has the first roster and hears nobody.

| Option | Why not |
|---|---|
| Exit with 3 unless a quorum answers | A receipt that verifies offline is what the log is for, and scripts rely on it |
| Let a roster expire | Every quiet valley would have to sign a new one on a schedule, with keys that are kept offline |
| Keys that evolve and erase their past | A new signature scheme, and it does not help against keys that were copied while in force |

So `verify` says what it has proved: which roster's quorum sealed the receipt, and whether a quorum has shown the newest roster to be current. It now also asks when its roster has no authority, since the nodes can have adopted one.

## A liar's word

| A later roster is believed on | One liar | One correct node, on a link too poor for the change |
|---|---|---|
| any node's word, as before | leaves all in doubt | is heard |
| the word of f + 1 | is ignored | is ignored, so a forgery passes |
| the closing, or else the word of f + 1 | is ignored | is heard, since a closing is about a kilobyte where a change can be 2 MiB |

The last was taken. The word of f + 1 stays for valleys that were restored, whose closing need not fit the verifier's roster, and for a verifier that has no token.

A receipt that only a later roster could bear out also ended the check of its file, so a false one behind it gave the exit code 3 and not 1. Each proof is now judged by itself.

`follow`, `tail` and `receipt` asked no second node at all, so a forger needed only the one address. They now wait up to 2 s for the first of three others. To ask a quorum would take hundreds of requests in a large valley, which a thin link cannot spare.

In all, 195 lines of source came and 65 went.

## What an independent check found

`history`, `submit`, gauges and Python still asked only their own node. A second real valley under the first roster, at one of the four addresses, is now the tests' forger, and all of them ask around.
Python first did so before its first call of any kind. A test of liars in a row showed that they could then hold an entry up for 2 s, so `submit` now sends first, and sends again if the roster has moved. A gauge asks once for each process, after its first proof, so an outage costs it no further requests.
We did not wait for two answers of the three. With a third of the nodes hung, a quarter of all starts would take 2 s, where now one in 27 does. So a forger who answers first at a second address is still believed.

## A forger beside silent nodes

Such a forger gives the same answers as a valley that has never changed, of which a client reaches only some nodes. That stands. But a second reader found that a gauge with an old spool never asked around at all, nor did `submit --entry`, and that a gate said `clear` on the forger's word.
The case needs a quorum of stolen keys, and so lies outside the promises. Each client still takes the safest default that its honest users can live with.

| Client | While no quorum has shown the roster to be current | What an honest user pays |
|---|---|---|
| A follower with rules | It says `unknown` in place of `clear`, and asks again whenever its view is fresh | One that can never reach a quorum needs `--trust-roster` |
| A gauge | It warns, and keeps saved rows, up to 4.7 million or an eighth of its room. Once it learns a later roster, it hands in again what that log lacks | Up to 64 MiB in each file of the spool, where 18,000 rows were kept before, and up to 2 s at its end |
| `submit`, Python and readers | They warn, and go on. They keep nothing that could be lost | A line on standard error |

To leave a gauge's rows unsettled was rejected, since one that reaches a single node would never end, and would fill its disk. To exempt a follower that reaches just one node would exempt the very case.
The sample of 16 is not enough for a gate: with a third of 1,000 nodes dead, it lacks a quorum about 45% of the time, by arithmetic. So a follower takes a quorum of the first 16, 32, 64 and so on, up to all nodes. It asks anew after ten stale minutes, in which it may have missed a change. `submit --entry` beside a forger has no test.
All-clear documents and the firmware still go by seals alone. And whoever can answer at a quorum of the addresses, as on the path of plain HTTP, passes every one of these checks.

### Honest followers, on real nodes

A second reader started followers in a valley of 64 real nodes, and timed their first `clear`. The thin link carried 27 kbit/s, with a queue of 2 s.

| The sample grows | 21 nodes dead, eight followers | 21 stopped, eight followers | All running, one light follower on the thin link |
|---|--:|--:|--:|
| Not at all, as before any witnesses were needed | not run | 1.4 to 3.8 s | 13.6 s |
| By a timer | 0.4 to 1.4 s | 0.5 to 5.1 s | **never, in 35 s** |
| By its answers (taken) | 1.2 to 1.3 s | 0.8 to 2.3 s | 14.3 s |

Each cell is one run. A timer asks for twice as many answers whenever they are slow, which is what makes them slower. Each break of the view also threw away the witnesses so far. Both were changed together.
Now 16 requests are under way, and each witness allows 1.625 more. Our first figure was 1.5, which just makes up for a silent third. The requests then died out by chance, and one test of 1,000 nodes took 60 s. The real runs above had that figure.
In a model of 1,000 nodes with 333 silent, the worst of 150 runs took 31 s with 1.5, and 1 s with 1.625. Where each answer takes 0.3 s of the link, the median is 3 s with either, and the worst 212 and 406 s.

A gauge that reached one node of four logged 60,030 rows from a card of 1 MB, each once, and its spool stayed at 832 kB.
