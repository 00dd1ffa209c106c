# A follower spliced a lost log onto the present one

Status: mended. An independent test of the readers found it.

## How it showed

Three machines of four were put back, and the fourth ran on with the lost log, cut off from them. A new whole-log follower read that node's entries, left it as lagging, and went on in the present log. It said `fresh`, and its gate said `clear` in a saved flood. `tail --once` printed the lost readings, left the flood out, and exited with 0. One page from a liar did the same.

## The cause

A follower holds a head that its log must pass through. It compared only the page that reached that head. A page that ended below it needed just a valid seal, and the seals of a lost log are valid. Python's `follow` had the same fault. The archive's copier does not: it builds its own tree from the entries, and has that proved before it stores a segment.

## The fix

When such a page has another seal than the held one, the follower asks once for the held head's last entry. Its proof shows the peaks of the held tree. They are subtrees of each longer log, so every later page is checked against them with no further request. A page that does not fit shows a fork. A node whose own log is too short to be judged is asked again, and is left once it has been the source for a second.

Python asks for a consistency proof for each such page, and reads the held head's last entry if that fails, so that it still raises `Forked`.

We did not take that way in Rust. A busy valley has a new seal for each page, so it would double the round trips of catching up.

## What it costs, and what is left

Catching up takes one more small request for each head that is held, and in Python one for each page. A follower that reaches only nodes which are behind its held head may get no entries until one has caught up. Its view was stale then anyway.

`Reader::entries` still ties its pages to no head. Rules that are rebuilt in the background and `verify --rules` read through it. Nor does a light follower tie the pages from before the log's first mark. Nobody has tried to show a wrong answer from these.

## The tests

`a_page_of_a_lost_log_is_not_spliced_onto_the_present_one`, in Rust and in Python, and `a_page_under_the_head_passes_only_with_the_heads_own_entries`.

Python's `following_leaves_a_node_that_proves_more_than_it_gives` relied on the fault. Its liar proved one log of the vectors, and its correct node served another. That node now serves the log that was proved. The assertion is the same.
