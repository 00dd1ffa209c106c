# A follower that started in an outage missed a flood that was saved

**Found by** an independent test of 48088cfe.

**How it showed.** A flood was saved while a follower was down, the gauge drowned, and two of four nodes died. The restarted follower raised nothing until the quorum was back, though two nodes served those readings to `history`. A new follower with `--logged-rules` could not even read its rules. Light and whole followers were alike.

**Cause.** Both kinds learnt the log's size only from a nonce's proof, and asked for no entry before they knew a size. A proof needs a quorum.

**Fix.** A follower that runs rules and has had no proof after 3 s asks f + 1 nodes, or failing that any, for their newest seals (`follower/sounding.rs`). It reads up to the longest, by the path that a rule's reading back already used. It asks again at doubling intervals until a proof comes. Freshness still rests on proofs alone, so the view stays stale.

**What was left as it is.** `tail`, exports without rules and the feed of PostgreSQL still wait for a proof. A first proof also ties a new reader to the present log, and without one a liar could show it a log that a restore has undone. That is a fair price for an alert, and not for a table that is kept for good. A size counts only if the log ends with a mark there. A light follower draws no nonce while it is behind, so a size that it can never reach would stop it for ever.

**Test.** `followers_that_start_without_a_quorum_raise_the_floods_that_are_saved_and_open_no_gate`, with six followers: resumed, new and `--from end`, light and whole.

**Cost.** Nothing if a proof comes within 3 s. Otherwise f + 1 empty pages and one receipt for each try.

**Not mended by this.** A follower that lacks a change of the roster still reads nothing beyond its closing.
