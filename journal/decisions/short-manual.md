# A short manual

## The problem

At `197bc41e`, `wc -w docs/*.md` gave 65,974 words, against an aim of about 40,000. Whoever fitted a gauge had to read three pages and 6,200 words, in which the steps stood between the layout of the spool's pages and the ways in which MQTT can repeat a message.
Copies of one fact had also drifted apart:

- Round trips should be under 140 ms on one page, and under 200 on another. Known issues begin at 60 to 140 ms under attack and at 120 to 200 ms without, so 140 stayed.
- The formats said in one item both that a roster's URL may have `https://` and that it may not.
- `SECURITY.md` said that an archive has no TLS, and the guide said how to turn that on. It also gave waits of a protocol that had since been replaced.
- `roster assemble --help` gave a default pace of up to 200 ms, which had become 160.

## The options

**Trimming sentences** had been tried while the features were built. The count was 66,162 before that and 65,974 after, so it only paid for the new pages. It also left table cells that were fragments, and sentences that a newcomer could not follow.

**Folders for guides, reference and design** were not tried. Error messages of released programs name `docs/operating.md`, and a folder makes no page shorter. The README's index groups the pages instead.

**Writing each page anew, to a budget,** was chosen. The test for a fact was whether that page's reader would act on it.

| Pages | Before | Budget | First draft |
|---|--:|--:|--:|
| Gauges, the spool, declarations and firmware | 7,397 | 4,250 | 3,540 |
| Gates, rules, exports, the river and history | 6,907 | 3,950 | 3,805 |
| Operating, rosters, TLS and archives | 8,476 | 5,650 | 5,120 |
| HTTP, retries and CoAP | 5,846 | 3,400 | about 3,550 |
| The protocol, epochs, freshness, log time and storage | 16,839 | 6,000 | about 6,100 |
| Drills, the simulator and attacks | 7,045 | 3,200 | 2,488 |
| The glossary and the known issues | 3,469 | 1,650 | 2,081 |

The formats were edited and not rewritten, since nearly every sentence there is a rule that a second implementation needs. They gained the roster's changes, and lost their copy of the HTTP API.
The protocol's safety arguments were kept nearly word for word, for the same reason. The runbook was already one page.

## Where the rest went

- About 2,000 words of the features' measured costs moved unchanged to `benchmarks/README.md`. That is a move and no saving.
- The upgrade steps had stood on two pages and in a dozen items of the changelog. They are now one ordered list there.
- The spool's pages, the model's properties and the Rust client's own rules went to their modules' doc comments.
- The timers' formulas and the special cases of gossip and congestion control were dropped. The protocol's crate already had 8,000 words of module comments and 34,000 on its items.
  The module comments were read against the cut, but not each constant's. `git show 197bc41e:docs/protocol.md` has the long page.

## What was wrong

- The budget of 1,100 words for the known issues could not hold 45 bugs in whole sentences. They took 1,621, and will shrink only as bugs are mended.
- The first draft cut too much. A second pass put back a dozen facts that a reader does act on, such as that a first start reads no rotated file.
- The old pages were long, and still incomplete. Their installation never made an authority, so it gave a roster that could not change. A model that was new to the project also found no way to get readings into a database, or to make an entry for CoAP.
  The check of the promises found two missing steps: to start the archives again after a restore, and to move only some nodes to `https://` at a time.

## The reference pages, a second time

At `fa25e972` the fifteen pages of reference and design had grown to 28,775 words by `wc -w`, and their budget was 22,000. They came to 21,886.

We looked for sentences that stood twice, by comparing the words of every pair. That found about ten, worth under 200 words. What the pages repeated was not each other but the program: its help, its errors, its OpenAPI document and its modules' comments.

| Pages | Before | After | What went |
|---|--:|--:|---|
| The protocol | 5,313 | 3,148 | The detail of elections, timers, sites and congestion, which the modules describe. The safety arguments stayed |
| The formats | 6,654 | 6,193 | The requests that only nodes make of an archive, and a table of the vectors' files |
| HTTP, CoAP, retries, firmware and freshness | 6,158 | 4,690 | The table of paths, what the C header says, and the exact scoring of nodes |
| Storage, archives, restoring, the network and TLS | 7,318 | 5,445 | Tables of what a node does by itself, and failures whose errors name their cure |
| Drills, testing and the glossary | 3,332 | 2,410 | Tables of options, acts and limits |

About 950 of the 6,889 words moved to the journal's entries or to a doc comment, and are no saving. The price is that a scenario's rarer limits and a liar's acts must now be read in the source.

Reading the pages against the program found two limits in `SECURITY.md` that protocol 1 no longer has. It also found that the API's page did not say that two headers come only after a change or a restore.

## The guides and the changelog, a second time

At `fa25e972` the thirteen guides had 21,903 words, and their budget was 18,300. They came to under 18,200, with the sentences that a night's duty had found missing.

Most of the cut was mechanism on which no reader acts, such as how a node finds the newest readings or when a document is published again. About 800 words of it moved to the sections "Finer points" of six decisions, and are no saving.
The rest was a second trial of a gate beside the tutorial's, and what the help and the alarms' summaries already say. The declarations hardly shrank, since nearly every sentence there is a default that decides what is signed.

The first draft again cut too much. Comparing the old pages' code spans with the new found four commands that had gone, among them `gauge --config gauges.toml`.

The changelog went from 6,823 words to about 4,200. Its older sections still gave advice that later releases had reversed, such as to declare `keep_repeats`, which is now refused.
