# How the list of gauges knows a period

## The problem

The store learned each gauge's period from the dates of its last 32 readings and nine levels. Two kinds of station have the same log: one whose level is read every two hours, and one whose failed probe gives a stray level as often. So do a rain gauge and a station whose probe has never worked.
Every threshold between them called one of each pair by the wrong name, and the last was 4,000 s.

## The decision

The roster states each gauge's kinds, and a kind may have its own period. A gauge is in the worst state of any kind that it owes. That removed 109 lines from the store's record of a gauge and added 40. The statement, with its commands, took about 130.

| Form | Why, or why not |
|---|---|
| A table, `kinds = { level = 900 }` | Each kind would repeat the gauge's period, and `set-gauge --period-s` would then change nothing. TOML also writes it as a subtable, which captures any line that is appended to a part |
| A list, `kinds = ["level", "battery:3600"]` | Chosen. It is one line, and reads the same in a command |

Like names and periods, a first roster's kinds are outside the network's hash, so old rosters keep theirs.

`keygen` does not demand kinds, since that would break every documented command. Nor does it assume `level`, since every rain gauge would then be silent. A gauge with no kinds owes a level, unless it has never sent one and measures something besides its battery. A station with a rain bucket and a probe that has never sent anything is the one case that still needs the statement.

A stated kind is sought through all the archives. For a gauge with no kinds the search still ends after 512 readings there, or each rain gauge would have every watched node fetch its whole history.

## The allowance

`keygen` now always states an allowance, since a gauge without one borrows from a pool that lets a thief fill the disks. It is twenty times the gauge's rate, as the default is for 2 s.
For 15 minutes that would be 80 readings an hour, which a logger that speeds up to 10 s in a flood would overrun. So the least is 3,600, which lets a thief log about 8 MB a day.

## What did not work

A first list of the newest readings stalls if some gauges' clocks are an hour slow, since any reading of the last hour may then be their newest. We guessed that the time went into the other gauges' records, and made the search pass over those.
With 4,000 gauges, one in fifty of them slow, and 2.1 million entries, it still took 18.5 s on three shared cores, against about 20 s. The slow gauges have entries in every piece, so every piece is read all the same.
The node now keeps what it has found, so it pays that once after its start, and no longer after each five idle minutes.

## Finer points

A reading that is dated over two minutes ahead counts as measured when it was logged, and hides no later reading with a value that is as high.
A node finds each gauge's newest values when somebody first asks, and follows the log from then on. So a level that lies behind very many other readings of its gauge appears only once the node has read back that far.
While no archive answers, a gauge is `silent` if the archives may hold a much newer reading. While nothing is saved, the page blames only the gauges that were overdue before.
Of a gauge that has been silent for longer than the node's own log goes back, the page's rules get only the last reading from the archives.
