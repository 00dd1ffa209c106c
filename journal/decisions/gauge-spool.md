# The gauge's spool

**Replaced by [one-store-one-commit](one-store-one-commit.md).**

The log takes a sensor's readings strictly in order. So a gauge that uses a number twice looks tampered with, and one that
skips a number is never heard again. It has to avoid both on an SD card, through power cuts.

[One store with one commit](one-store-one-commit.md) has since replaced the slots.

## Where the count lives

| Option | Why not, or why |
|---|---|
| A counter in a file, beside a queue | Two syncs a reading, and a cut between them either skips or repeats a number |
| Reserve numbers in blocks, and sign a gap after each start | A gap in the log for every restart, though nothing was lost |
| A queue of records that give their own lengths | One sync. But damage to the last record looks like a torn write: drop it, and a number that was already sent is used again |
| Slots of one size, in files named by their first number (chosen) | One sync. The count is a file's name and length, which damage to its contents cannot change |

These were weighed on paper, and only the last was built. A slot that does not read back becomes a gap, whether it was torn
or has rotted, so recovery never has to tell which. The price is 192 bytes for a reading of about 100, and a gap for a torn
reading that never left the device. The tests cut a slot at every byte, and flip a bit in each byte of one. `strace` showed
the write, its sync and only then the request. No test cuts real power under a gauge.

No spool can know that it is an old copy. So a gauge asks the valley for its last number at each start, and waits 2 s for
the answer. If it signs without one and finds a number taken, it signs that reading again at the end of the queue. We chose
a late reading over a dropped one.

Later, the spool gained four small files beside the slots: the marks of [messages that may come again](../bugs/bug-g6-k2-mqtt-twice.md), [the place in the input](../bugs/bug-g5-half-a-line.md),
[rows that have no number yet](../bugs/bug-g11-clean-stop.md), and [the broker's topic](../bugs/bug-g19-earlier-topic.md). None of them holds the count.

## What the broker's test found

We guessed that the MQTT library's option to resume a session from the broker's side alone was all that a subscriber needs.
Messages did arrive after a restart. But the test waited for the gauge to say that it was listening, and it never did: in
that mode the library drops any request to subscribe, without an error. A gauge restarted with a new topic would have
been deaf for as long as the broker kept its session. It now hands the library an empty session of its own, and the test
changes the topic too.

## What the Python package found

Writing a second verifier showed that "use any Ed25519 library" holds for signing only. libsodium's check is stricter than
ZIP-215, so a tampered gauge could get an entry saved that stops every such follower. The package builds the equation from
libsodium's point operations, `docs/formats.md` spells it out, and two of the vectors hold such signatures. The vectors'
valley has 11 nodes, since with 4, 7 or 10 a verifier that takes 2f+1 for the quorum would pass.
