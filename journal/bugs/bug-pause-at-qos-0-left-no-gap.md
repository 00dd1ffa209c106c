# Rain at QoS 0 that a broker dropped while its gauge was paused left no gap

An independent test of the gauges saw it once, as a lead.

**The cause.** Only a new connection counted as an absence. A broker may keep the connection of a gauge that is paused, and drop what its buffer cannot hold.

**The fix.** A pause of over 10 s, which the gauge now [notices](bug-rows-that-waited-unwatched.md), counts as an absence too.

**What it costs.** The gap is signed even if the buffer held everything.

**What is left.** A burst that fills the buffer sooner is dropped unseen, as it is for a gauge that is merely slow. QoS 0 has no identifiers that could show it.

**Test.** `a_pause_leaves_a_gap_while_rain_is_published_at_qos_0`, in `mqtt/tests.rs`, which failed before. A test with a real pause would not do: the gauge then often times out before it reads, and connects anew.
