# Followers, staleness and rules

**Partly replaced by [rules-with-stated-periods](rules-with-stated-periods.md).**

A gate must act on the log without trusting the node that it reads from, and two gates must not disagree. [docs/alerts.md](../../docs/alerts.md)
says what was built. These options were weighed by argument, and only the chosen ones were built.

## Knowing that the view is stale

Range proofs settle whether entries are true. They cannot show that nothing newer exists.

| Option | Why not |
|---|---|
| Time out when no new seal comes | A liar plays true seals of an hour ago at the usual pace |
| Look at the readings' times | It trusts gauges' clocks and our own, and a quiet valley has no readings |
| Ask a quorum each second | 667 requests a second from each of up to 4,000 followers. It is there as `--witnesses` |
| Ask many, and take the first 16 answers | Liars fill the sample by being quick |

So 16 witnesses are drawn at random and kept while they answer. Each signs its newest seal with our nonce, since a plain answer could be replayed
by anyone on the path. The view is complete as of the moment of *asking*, which needs no clock but our own monotonic one. The first seal
seen may be of any age, so a new follower is not fresh until it has seen a second.

**Keeping those that answer was wrong**: it let liars fill the sample during an outage. [witnesses.md](witnesses.md) has what replaced it.

The tests put a liar with a node's real keys in front of a real node, and tell seven lies. With one liar the follower leaves it and prints the
true log. With nothing but liars it never says `fresh`.

## The same alerts everywhere

- **No floating point.** 0.1 + 0.1 + 0.1 is above 0.3 in doubles. Values become whole millionths.
- **No shared clock.** "Two gauges within ten minutes" needs one time line. Taking the newest time in the log would let one tampered gauge
  expire everyone's votes. So a gauge is high until it says otherwise, and each window runs on its own gauge's times.
- **Buckets, not readings.** An exact hour for 4,000 gauges is 7.2 million readings for each rule, in memory and in every bookmark, and a
  loud gauge could make it more. Sixty buckets bound it. The price is a window up to a sixtieth too long, and an alert on a sum that cites
  the largest reading of each bucket rather than all of them.
- **What is not achieved:** a rule with a clearing level remembers without limit of time, so followers are sure to agree only if they began at the
  same index. That is why the default start is 0.

## Measured

Catching up on 100,000 entries from four nodes on loopback, three runs each, on a machine with about twice as much work as cores:

| | Seconds | Peak memory |
|---|--:|--:|
| `tail --json` | 0.63 to 0.69 | |
| `follow` with the example rules, writing CSV | 0.31 to 0.35 | 12 MB |
| `follow` writing CSV, and to Mosquitto with every message acknowledged | 4.0 to 5.5 | 41 MB |

The slowest is 18,000 entries a second, nine times the valley's usual rate. The two sample alerts in `crates/follower/tests/cap` pass `xmllint` against
the CAP 1.2 schema; the tests compare with those files, and do not carry the schema.

The first run against a stopped valley printed a line for every node tried, several a second, which buried the one line that mattered. A reason for
leaving is now told once.
