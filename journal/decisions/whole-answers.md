# Whole answers, and errors without secrets

An outside review of `d59622b` found that `tail --sensor` and `/readings` gave part of an answer as if it were all of
it, and that `submit --roster node.key` printed the key. We looked for each bug's siblings before choosing a cure.

## Secrets in errors

We gave six kinds of secret file to each of the 31 places where a command reads a file. **106 of the 186 runs leaked.**
Most came from the TOML parser, whose error shows the line at fault. `roster assemble` had been mended for that alone,
and the other readers of TOML had not. We had not expected the rest:

- The JSON parser took a key's leading decimal digits for a number, and quoted them.
- `gauge < sensor.key` reported that the whole key "is not a decimal number".
- The argument parser repeated a mistyped broker address with its password, even from the environment, which is where
  the documents say to put it.
- The node's config has a setting called `secret`. With the key pasted there, the error named it as a missing file.

| Option | Verdict |
|---|---|
| Mask every run of 64 hex digits in all output | No. Networks and roots look the same, and errors need them. It also misses the JSON case |
| Never quote any input | No. "`levle` is not a kind" is how a field engineer finds a typing mistake |
| Give the line's number and the parser's message, quote only short values, and mask what an input's own secrets put in a message | Chosen. It is one module, `redact`, and a test of the whole matrix |

Secrets are known by their form: 64 hex digits, or the password in a URL. A bare password in place of an argument is
still repeated.

## Lists and pages

**Refuse a large `limit`, or page?** A 400 is honest, but older readings had no way to be reached at all. So answers
carry `next`, and a sensor's readings are paged by number, which the store's index already searches by.

Gaps used up a list's limit and were left out, so a sensor whose last entry was a gap vanished from `/v1/sensors`. The
[black-box audit](../reports/independent-check.md) had seen this, and we had changed the document and not the node. Searching past
gaps without bound would let one stolen key make a request read the whole log. So gaps are listed, only readings count
toward `limit`, and a search stops at 512 entries and says where to go on.

**`tail --sensor`** could ask a node for that list and fetch each receipt, which is quick. But a gap may overlap saved
numbers, so the numbers cannot show that nothing was left out. It reads verified pages backwards instead. Its cost is the
stretch of log between the entries that it prints, which we have not measured on a large log.

**Should the log refuse a gap that overlaps saved numbers?** A gauge with a torn spool cannot know which readings got
through, and one may be sealed while the gap is on its way. The gauge would have to sign gap after gap until one fitted.
The rule stays, and the documents now say that a gap cancels nothing.

## Closed pipes

Dying of SIGPIPE, as other Unix tools do, would lose the report of `sim --report FILE | head`.
Exiting 0 would turn a failed drill into a pass. So a command with a verdict goes on without its
reader. Only `tail` and `follow`, which never end by themselves, stop there.

## Addresses

The check is part of loading a roster, so no command can accept what another refuses. `keygen` looks a host name up
once and writes the address: names in the roster would make a flooded valley depend on its name service.

`openapi-python-client` 0.29.1 could not read `Outcome`. We first guessed that its kinds lacked titles, and then that a
description beside a `$ref` was at fault. It was the nameless `allOf` inside the `oneOf`. That generator still skips the
answers of `/v1/follow` and `/metrics`, whose media types it does not know.
