# Where the page gets its answers

## The problem

The page could say `unknown` where a gate said `alert`. It built its rules at the first look, from 40 minutes of the log, each dead gauge's last reading, and at most 128 readings before that. It forgot them five minutes after the last look.
Three fixes had each added a special case, and two tests still failed. When memory was short it also ran rougher rules than the gates'.

The cause was one: a gate's answer depends on all that it has read, and the page read a sample.

## Options

Only the last was built. The others were weighed on paper.

| Option | For | Against |
|---|---|---|
| The node reads a follower's state file | The least code in the node, and the rules' memory is another process's | Every node with `rules` needs a second service and a new key. The state lacks wording and thresholds. Levels and alerts would be of different sizes of the log. A follower that is installed today knows no flood of yesterday |
| The whole follower runs inside the node | `rules` goes on working | It would fetch, over HTTP and perhaps mutual TLS, a log that lies on its own disk. It would check each seal again, and poll the valley for freshness from every node |
| The node gives a follower's watches its own log | `rules` goes on working, with no network and no new service | The node must schedule the reading itself, and the rules share its memory |

We chose the last, because nobody has to change anything. The watches, the dating of entries and the cache are the follower's own types.

## How far back

A watch that begins late is `unknown` where it lacks readings. So only a rule with a gauge in doubt can gain from older entries. Such a rule is run again from eight times further back, until no gauge is in doubt or the node has no more. The result is cached, and the rule follows the log from then on.
The price is that one dead gauge makes a new rule read all that the node holds, once, with at most half a core. A node that nobody has ever looked at runs no rules.

On four real nodes that shared three cores, with 4,000 gauges and 2.1 million entries, the first answer came after 1.6 s, and each later one within 1 s while the node read back.

We then gave such a valley 16 minutes of dates in 480,000 entries, a rule on the level and a rise over 15 minutes, and the default limit. These runs have the new engine of the rules too, and the old program's was the release build.

| | Before | After |
|---|--:|--:|
| Seconds until it had read back | about 30 | 13 to 18 |
| The rise's answer in a calm river | `unknown` | `clear` |
| The node's peak before the first look, in MB | 48 | 60 to 62 |
| Its peak afterwards | 127 | 134 to 139 |

Handing freed memory back to the kernel before each run changed nothing, so we left that out.

## What failed

- The first version stopped all reading back when memory was short, so a rule on the level lost a ten-day-old flood to 400 sums. A test caught it. Only windows take memory, so only rules with windows now stop.
- The last run first waited for the search of the archives. With the archives down, it would never have read the node's own oldest entries. The archives' last readings are now a step of their own.
- "No alerts so far" was grey, which was harmless for the seconds that reading back once took. It can now take hours, so a rule that cannot tell makes the page amber at once.
- Without rough windows, a second rise over 4,000 gauges would outgrow the default `limits.memory_mb`. The page then says so, keeps its alerts, empties its windows, and is never green. The rough rules hid that shortage by giving other answers than the gates.

## The charts

A chart's point was a moment's least and greatest value, under the date of the moment's first reading. With a week's moments of 336 s, one flood was drawn as two, and the trend of one gauge was "up 0.02 m" for the hour and "down 3.09 m" for the week.
Each moment now gives its first, last, least and greatest readings, under their own dates. That alone would leave the trend's start up to 336 s off, so the last hour has 2 s moments in every span.

## Size

The old runs and the search for lead-ups had 324 lines, and their successor has about 370. We had hoped to save 330 lines, which only the state file would have done.

## What an independent check found

The same watches did not give the same answers after an edit. A gate's bookmark keeps a drowned gauge high when its threshold is raised, and the page began the rule afresh, so it said `unknown` beside a closed gate. The test had asserted that very answer, since it never restarted its follower under the edit.
The node now keeps each rule's high gauges in `rules.high`, which it writes when they change. The cache could not serve, since it is up to ten minutes old and is read only for rules that are unchanged.
A first form held the gauges' evidence in memory too. The test with 400 sums then lost a rise, and passed again once only a digest was held.

A wrong guess: we blamed the node's peak on the copy of all watches that is made for the cache. With 4,000 gauges, 480,000 entries, a level and a rise, an idle node peaked at 116 MB with that copy and 117 MB without it, in three runs each, so the copy stays. The node had 36 MB before the first look, so these rules add about 80 MB to whatever else it needs.

## Which windows give way

When memory ran short, every window was emptied, so 399 sums over six hours also blinded a rise over 15 minutes. Whether the rise could alert afterwards depended on where the last shortage fell.
Its test passed on idle cores, and failed six times of six on busy ones. The longest windows are now emptied first, and shorter ones only if that is not enough.
