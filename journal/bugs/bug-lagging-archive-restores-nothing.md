# An archive that lagged behind a change of nodes could restore nothing

## Who found it, and how it showed

An independent test of the operator's tools lost every disk while a new archive was catching up, and had not reached a change of nodes. `audit` called it sound. With the later roster, `restore` said that it ended under another. Without that roster, its segments were "damaged".

## The cause

Each segment carried the newest seal, which the later nodes had made. A restore undoes that change, and then nothing can verify the seal.

## The fix

A segment that ends in an epoch which has closed now carries that epoch's closing seal. It costs one more request for each such segment, and no format changes.

We also weighed letting a restore's closing vouch for segments whose own seals fail. Every reader would then have to walk the chain back from the end, and a segment would no longer prove itself.

## What is left

Segments of an earlier release keep their seals. They are sound once their archive has passed the change, and so are at risk only if a copier of that release is still catching up.

## The test

`an_archive_that_has_not_reached_a_change_of_nodes_restores_what_it_has` failed with the tester's message.
