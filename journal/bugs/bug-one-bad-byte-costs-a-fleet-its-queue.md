# One bad byte cost a fleet all that its broker had kept

An independent test of `48088cfe` found it. After one bit of the file `session` had changed, the gateway connected under a new name, and every device lost a flood. By the code, a bad byte in a file of waiting messages cost the rest of that file too.

## The cause

Each had one copy, and the reader of such a file stopped at its first bad frame.

## The fix

The session has two files. A file of messages holds them twice, and its name has their length, so each copy is found without the other. Where both are bad, or in a file of an earlier release, the reader searches for the next sound frame.

## The test

`no_bad_byte_costs_the_sessions_name_or_a_message` changes each byte of the folder in turn. `a_folder_of_48088cfe_is_read_and_loses_only_a_damaged_message` uses a folder that the release wrote.

## The cost

A batch writes twice the bytes, with the same two syncs. One of up to 2 kB still takes one block. Two files would also outlast a lost block or file, at a further sync for each batch, and were not built. An earlier release does not see the new files, so let them drain before going back.
