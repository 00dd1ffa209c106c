# Drills on real processes

The aim was a drill that can hold 1,000 nodes on some forty machines, whose faults are real, and whose own cost and
errors are too small to show in its figures. All numbers here come from a shared 32-core machine that other work kept
busy, often with a load average over 50.

## Where a datagram waits

This kernel has no netem, and a drill should need no root, so the network is a shim inside each node. A relay was never
an option: every datagram of the valley would pass through it.

The first plan was a delay queue at the sender. It was dropped on paper for three reasons. A node in a large valley
wakes at most every 2.5 ms, so each datagram would leave up to that much late, at each hop. Its batches would be broken
up. And killing or freezing a sender would take with it datagrams that were supposed to be in the air.

So the sender draws the fate and sends at once, with a stamp, and the receiver holds. That needs a common clock, which
separate machines lack. The receiver therefore keeps, for each machine, the least difference seen between its own clock
and the stamps, and lets that creep up by 200 parts in a million for drift. The quickest real trip is thus added to every
delay, and nothing is early. While a held datagram is due sooner than any new one could be, the socket is not watched.

In a profile of 100 nodes at 2,090 readings a second, the shim's own functions took about 0.5% of a node's CPU, not
counting an allocation for each datagram.

## Is the shim's loss like real loss?

Three valleys ran side by side, for 30 s and with each of three seeds: 10 nodes and 1,000 sensors. One had no loss, one
had 20% from the shim, and one had none from the shim and 20% from the kernel:

```sh
printf "name='loss'\nnodes=10\nseconds=30\nload.sensors=1000\n" > loss.toml
sudo unshare -n sh -c "ip link set lo up
  nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }
       add rule ip t c meta l4proto udp numgen random mod 100 < 20 drop'
  target/release/tidewatch drill loss.toml --seed 1"
```

| Loss | Saved, p50 ms | Saved, p99 ms | Sent, kB/s | Packets/s | CPU, ms/s |
|---|---|---|---|---|---|
| none | 153, 169, 166 | 234, 230, 232 | 148, 146, 145 | 597, 585, 584 | 158, 152, 153 |
| shim | 162, 183, 179 | 843, 1073, 843 | 290, 280, 284 | 982, 931, 948 | 175, 166, 169 |
| kernel | 162, 181, 174 | 330, 1084, 866 | 289, 283, 285 | 986, 935, 959 | 178, 168, 173 |

The kernel counted 19.9 to 20.0% dropped. Medians agree within 3%, and traffic within 2%. The shim flatters CPU by 1 to
2%, since what it loses is never sent. The p99s of the first seed differ: in 30 s, one slow spell decides that figure.

Repeated later on quiet cores with two seeds, shim against kernel: p50 112 and 113 ms against 111 and 111, p99 203 and 208 against
205 and 200, and 339 and 341 kB/s against 340 and 345.

A two-state chain with a mean run of exactly 1 never loses two datagrams in a row, which is kinder than chance. So runs
are never made shorter than independent loss would make them.

## A power cut that can lose something

SIGKILL loses no write. Undoing unsynced writes from inside the node fails for one that is frozen or already dead, so
the notes for undoing them are files, and the drill applies them after the kill. A journal write is unsynced only for
the length of one sync, so a kill at a random moment would seldom catch one. Hence no sync completes in the last 50 ms.

## Machines with none in charge

The seed settles every choice but `key:N`, which depends on the run. If each machine asked nodes for their status, two
could get different answers, and then differ on every later draw. So each publishes a numbered series of notes, reads
everyone's, and works out the same ranking. The same notes give the start and the end. That also made a start time
needless: machines leave a barrier within one real trip of each other, whereas wall clocks may differ by tens of
milliseconds, all of which would go into `seen_ms`.

## One moment at which it ends

A drill used to wait until all logs had rested at one size for 4 s, and then read them. But liars keep the valid entries
that lying sensors hand them, and let them into the log one at a time, for minutes. At 1,000 nodes, one run of
`bare-quorum.toml` took 110 s to find 4 quiet seconds. In another, the log grew by 4 entries between two machines' reads, and
the judge reported a node that "ends with 30599 of 30603 entries". Nothing was lost; the test was wrong.

Killing the liars when the load ends would excuse a valley that cannot finish beside them. Comparing prefixes would excuse a
node that stops short. So all that is promised is demanded first, the whole read included, and the liars die after that. This
makes growth rare, not impossible, as a correct node may still hold an entry. Hence each checker stops taking evidence while
the machines compare sizes, and the drill ends only on notes that agree. A machine with liars alone now reads another's node;
before, it had no log to hold its receipts against.

## Leaving nothing

A node exits when its input closes, but a frozen one cannot, so it also asks the kernel for SIGKILL at its parent's
death. Files need someone alive to remove them: a shell waits on a pipe from the drill, and does so when the pipe closes.

## What went wrong

The drill's sensors first had four threads, to leave cores to the nodes. On a busy machine those got less than a third
of a core each, and thousands of sensors were late together. See [the backlog](receipt-storm.md), which the drill found.

The sensors first took a surge or a hold when the conductor told them of it. On a starved machine that came late, and a
drill of `storm.toml` signed 2.3 times its load. Making them listen more often only shrank the error. Now they run a copy of
the plan ahead of time, as far as the next `key:N`, and never sign past a surge or a hold whose nodes they do not know yet.
A test freezes a drill through a whole surge, and demands the simulator's readings for each second.

One task also did all the signing, and now each thread has a stretch of the valley. That is for starved machines, where one
thread gets one share among a hundred nodes. On five free cores it gains nothing: 4 nodes at 10,000 readings a second had a
p99 of 583 ms before, and 574 and 622 ms after. (A first run of the old code, at 55 s, had shared its cores with a build.)

The drill's process costs 0.2 to 0.3 ms a reading. At 4,000 a second, a quarter of that is the kernel's, a sixth the checker's,
an eighth the allocator's and about a tenth signing; clients already share one check of each seal. Letting the checker nap between
batches changed nothing that we could measure, and was dropped.

## A miss, since mended: `storm.toml` on seven nodes

On five cores, `storm.toml --nodes 7` signs the simulator's 460,000 readings and saves them all, and takes the surge with a p99 under
2 s. But it fails `timely`: p99 12.2 s in a run that shared a core with other work, and 13.7 s in one that did not. The
simulator, in which HTTP is free, passes. The backlog of the 20 s split is logged in under 10 s, but its receipts take up to 40 s.

A cut of 20 s alone shows the same, with the bound on memory and without, and that bound closed no connection. Each node has 570
gauges here, against 4 in the file. The cores are over 90% busy: a third goes to the drill's clients, and a fifth to receipts
that have left the store's 32 pieces in memory, each of which costs a piece's hashes.

| Change | p99 of the readings signed as the cut ends |
|---|---|
| as it is | 25 s |
| a submission's receipts share one read | 22 s, and 33 s in a second run |
| 128 pieces in memory | 16 s |

Neither is taken. The first shows no gain, and the second would cost each node about 10 MB and still miss.

The cold receipts were a symptom: sensors had copied their backlogs to other nodes all through the split, and each copy earned a receipt.
Once they could [tell a slow log from a bad node](slow-log-or-bad-node.md), one run on five cores passed, with a p99 of 827 ms and the store as it was.
