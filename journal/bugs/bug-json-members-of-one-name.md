# Of two JSON members of one name, the first was lost

Status: fixed.

An independent check of the known limits gave a gauge two members with one time for their name. It logged 0.4 of 7.9 mm, with exit code 0. Objects were read into maps, which keep the last member of a name.

A plain `rows` path now reads all members in their order. The same mistake signed the last of `{"level":4.2,"level":0.4}`, so a row is refused if it has a name twice on the way to a field. Other names may repeat, since they change no value.
A path with a filter needs the library's tree, so there any doubled name refuses the document.

The search for the same mistake found a SenML record with a name and no value, which was dropped in silence. Beside its own `bv` it now has that value, and otherwise it is refused.

Each JSON row is scanned once more for each level of its nesting.

`json_members_of_one_name_are_all_read_or_are_refused` and `a_senml_record_with_a_name_and_no_value_of_its_own_is_not_dropped` failed before.

## Attempts to break it

An independent test had `{"bv":102.5,"n":"level","v":null}` signed as 102.5 m, by our reading of a missing value as zero. A record with no value is now always refused.
