# O10. A far node fell behind, and its fetch stood still for 20 s

Status: fixed.

## How it showed

The outside check ran `far -nodes 7 -gauges 100 -seed 23` at `3162572`. Two nodes were behind a satellite, 5% was lost, and an author was killed every 12 s.
One of the far nodes, which was never stopped, fell behind at the first kill. Its own log says that it held 3,072 entries at five reports in a row, over 20 s, while the valley's log grew from 4,709 to 9,782.
It refused its clients from 16 s to 50 s, and was up to 785 rounds behind. Then it caught up within a few seconds.

The refusals were true, and nothing was lost. But P23 of [the list](../../audit/promises.md) has a node get level under load within 30 s, and from much further behind.
An author's restart in that spell had a p99 of 3.4 s, where the two before it had 2.4 and 1.8 s. By then the quorum needed a far node, and only one was serving.

## The cause

The node's log does not say whom it asked. A shorter standstill was reproduced in the simulator and traced, and its cause follows. That the real run had the same cause is not proved.

A peer that lets a piece time out is left alone for 8 to 64 retries (`Source::back_off` in `sync/fetch.rs`). `Source::is_free` multiplies that count by the *present* retry.
When the path turns long, the timers take a second or two to learn of it. A fetch in that time gives each correct peer 0.1 to 0.3 s, and backs off from one after another, for
8 retries of 16 ms. Then the retry becomes 760 ms, and each of those backoffs becomes 6 s. One that had doubled would become 12, 24 or 49 s.

In the trace, all five near peers were shunned in this way. The only one left was the other far node, which declined. The node hushed after the first timeout, but was not hushed at any of those refusals.

The scenario had 7 nodes, `pace_ms = 26`, 460 sensors, 5% loss, links of 1 to 2 ms, and `delay_ms = [300, 300]` for `reach:0-0.27` from second 0 on. In 14 s, one seed of 60 (seed 15)
stood still for 5 s, and refused clients for 4 s. No simulated node stood still for 20 s. In the real run the standstill began some 15 s after the path had turned long, so there this cause
needs backoffs that had doubled, and the loss of the peers that were still free.

## The fix

A backoff now counts in the shorter of two retries: that at its start, and the present one. With that, the node of seed 15 served throughout.
It costs nothing but this: after a path has turned long, a peer that really failed is asked again sooner.

Earlier tries did not reproduce the standstill. The same plan at `65501da`, with seed 7, had no refusal by a serving node. A simulated valley of that shape ran with 40 seeds on each program.
With `65501da` a far node left service in nine of them, for up to 12 s in all. With `09d2aa0` that happened in one, for 2 s. So falling behind is older than the latest fixes, but no seed showed so long a standstill.

Those seeds also showed [T2](bug-t2-far-nodes.md) at its worst so far for 5% loss. After an author's death, one dismissal followed another, and the p99 was 6.4 to 6.8 s in four seeds. With `65501da` ten seeds missed, by up to 8.1 s.

## The test

`a_longer_round_trip_does_not_stretch_an_old_backoff` in `crates/protocol/src/sync/fetch.rs` fails without the fix. It drives the fetch alone, and shows the traced cause. The second fix has two more.

## Attempts to break it

A second reader (a model) read the fix and found no fault: it can only shorten a backoff, and a liar's next failure is charged at the new retry.
The first case, `far -nodes 7 -gauges 100 -seed 23`, was run once more, with a development build on full cores. No node's log shows a catch-up. The run failed `timely` in two stages of nine, at 3.3 and 3.5 s, which is [T2](bug-t2-far-nodes.md).

## The second fix

The first fix left two ways to stand still, and both were reproduced with the fetch alone.

- **Every peer could be in a backoff at once.** The doublings that peers earn while the path is taken for a short one stay. One refusal each, at the true retry, then left the node with nobody to ask for 64 retries, or 49 s.
  A backoff now only chooses among peers: while all are in a long one, each is still asked for a piece every 2 s, and one that serves it is free again. So backoffs cannot leave a fetch with nobody to ask for much longer than that, however they came about.
- **A new target freed every piece that had not begun,** every 2 s. An answer on its way was then dropped, and a silent peer, which times out after 3 s on such a path, was never blamed.
  A request now stands for two retries, and a peer that has sent nothing by then has failed.

The tests are `a_fetch_does_not_stand_still_while_all_its_peers_are_left_alone` and `a_new_target_waits_for_an_answer_that_is_on_its_way_and_blames_a_silent_peer`, and `mutants/timing.toml` takes out each part.
A node that nobody serves now sends each peer a request every 2 s. Liars gain no turn while any peer is free.

A second reader **broke the second fix in three ways,** with the fetch alone. Each has a test that fails without its mend.

- **Liars got a piece whenever every correct peer had just been busy,** since a backoff of one retry counted too, and a liar can hold a piece for twelve. A backoff that ends within 2 s is now waited out (`a_piece_waits_for_busy_peers_and_does_not_go_back_to_liars`).
  If every correct peer is in a longer one, liars still get their turn. Nothing tells them from correct peers whose answers were lost.
- **A piece could keep an old target** while some peer was being asked for it at every change. It now follows the target once it is free (`a_piece_that_is_declined_moves_to_the_new_target`).
- **A new target blamed a peer after two guessed retries,** though [it has 2 s until a round trip is known](bug-t15-slow-regrouping.md) (`a_new_target_blames_no_peer_by_a_guess_of_the_round_trip`).

That reader also planted `a-peer-that-served-once-is-preferred-for-good` by hand, and its test failed.

A third reader found no lasting stall, but **liars can use the wait for a short backoff.** The fetch alone had four correct peers in the longest backoff, of 49 s, and two liars who held each piece for a random time and then declined it or let it expire.
In the worst of 2,000 runs a correct peer was asked after 23 s, and without that wait after 15 s. Each refusal doubles a liar's backoff, which ends the trick. By reading, more liars could keep it up until a correct peer's backoff ends. No whole valley has shown this, and the code was left as it is.

The real run's logs do not say whom the node asked, so which of the three causes it had cannot be known. No whole valley, simulated or real, has stood still for 20 s again. The first case was run once more with these fixes, and passed.
The dismissals that followed each other in such valleys are [mended under T2](bug-t2-far-nodes.md#the-third-fix).

## A third fix, which was undone

Each piece kept how long each peer had held it in vain, and a peer's short backoff was waited out only until that was 2 s in all. In the third reader's search, written anew, the worst wait for a correct peer fell from 27 s to 14 s.

A fourth reader found that **it gave the piece back to known liars,** which the second fix had ended, once each correct peer had been slow. The fetch alone had four correct peers, and two liars.
These are the median and the p99 of the seconds until a correct peer served the piece, in 500 runs on a round trip of 600 ms. A further rule, that a peer which has itself held the piece in vain gets no early turn, mended too little.

| Who is in the longest backoff | What happens | Without that fix | With it | With the further rule |
|---|---|--:|--:|--:|
| The correct peers | The liars hold the piece for up to 4 s | 13; 21 | 7; 12 | 7; 12 |
| The liars, who never answer | Each correct peer times out once, and is then busy three times in ten | 19; 30 | 38; 40 | 38; 40 |
| The same | Each declines once after 1.5 to 4 s, and is then busy seven times in ten | 12; 27 | 22; 75 | 21; 62 |

On round trips of 20 and 150 ms the second row was the same either way. So the fix traded one delay for another as long, and was undone. `a_piece_waits_for_peers_that_were_slow_once_and_does_not_go_back_to_liars` fails with it.
The two cases look alike to the node: some peers have failed it often before, and the others are failing it now. Either group may be the liars.

## What was left, and its fix

While every correct peer is in a long backoff, liars can put off the fetch, as the third reader found: two of them by up to 23 s.
In `known_issue_liars_that_take_turns_do_not_put_off_a_fetch`, each holds the piece for 3 s and then declines it, and a correct peer is asked after 24 s.

[The fetch's redesign](../decisions/laggards.md) replaced the backoff by a rest of twice the time that a peer has wasted, and 10 s at most. Liars that hold a piece so go to the back themselves.
A correct peer is now asked within 10 s, and the test is an ordinary one, `liars_that_take_turns_do_not_put_off_a_fetch`.
