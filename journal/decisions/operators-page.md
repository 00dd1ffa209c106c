# The operators' page and the demo

The page must show 4,000 gauges and 1,000 nodes without troubling the node that serves it, and must never look calm
while it is out of date. It is plain JavaScript on canvases, 43 kB in all, so building Tidewatch needs only Rust.
All figures are from a 32-core machine under a load of 30 to 50 from other work.

## What it asks for

| With 4,000 gauges reporting | Bytes | Time, median of 21 |
|---|---|---|
| `/v1/sensors`, the API's newest readings | 674,193 | 4.7 ms |
| `/page/levels.json`, a time and a level each | 87,580 | 2.9 ms |

The time hardly matters, but the first, every 2 s, is a quarter of a 10 Mbit/s link. So the page has a document of its own.
It polls, since a stream of the log would carry every signature too. Only the status, once a second, involves the
protocol's thread.

## What it draws

`crates/tidewatch/tests/browser/check -k frame` measures some 600 frames in headless Chromium with no GPU. The node and its
roster of 1,000 are real; the status and levels are made up, with 16 lanes.

| Drawing | Frame to frame: p50, p99, worst | Script in a frame, p99 |
|---|---|---|
| A column for each gauge (13,483 shapes) | 16.7, 150, 217 ms | 9.6 ms |
| Gauges within 4 pixels share a column | 16.7, 33, 67 ms | 7.4 ms |
| The same, with browser and node on two cores | 16.7, 33, 50 ms | 7.0 ms |

The script's own time hides the difference: most of the cost comes after it. A shared column shows the highest level and
the worst age, never a mean, so that one flooded or dead gauge among 4,000 still shows. A test finds its pixels.

## Wrong guesses

- **The DAG had no edges.** We drew each vertex's links, and in a healthy demo there were none: round r − 3 is sealed
  before round r begins, so a vertex names only its base. The page now draws that edge too, to a line of seals. Links
  appear when seals fall behind, which is when they are of interest.
- **With 16 lanes the edges were a solid block.** Above four lanes, only rounds that are not yet sealed keep theirs.
- **A steady scroll hid the newest rounds,** since it ran one poll behind. The DAG now slides for 0.6 s and rests.

## Not looking calm

The banner has a timer of its own, so a request that hangs cannot hold it back. It counts from the first unanswered
question and not from the last answer, because a browser may put a hidden tab to sleep. Ages use the node's clock, and a
reading dated far ahead counts as old. Waits are those of saved entries, so while the log is stale they would flatter:
the page shows a question mark instead.

## The demo

It runs a drill's node processes, which already die with their parent and have a janitor for their folder. The controls
could have been routes of a node, switched on by a flag. We chose a separate server that passes on a node's answers and
adds one script: a real node then has no such code to switch on, and the controls outlive whatever they kill.

Ten nodes and 120 gauges at 15% loss, confined to two cores with the page open, used 0.67 of a core and 223 MB (the sum of
the processes' resident sizes) over their first half minute. A liar that is caught stays shunned for ten minutes, even
after "Heal everything". That is the protocol's rule, and the demo does not bend it.
