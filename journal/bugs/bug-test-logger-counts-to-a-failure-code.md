# A test's logger counted up to a failure code on a slow machine

CI failed `the_protocol_changes_at_an_edge_once_the_nodes_have_its_program` once, after 28 s. Its gauge ended with "skipped 1".

**The cause.** The test's logger writes its count as a level, 100 times a second. After 10 s it writes 999, which every release sets aside as a usual code for no value.
The first guess was the new doubt about a pipe's first row. But that needs an earlier pipe or a decimal point, and this run had neither.

**The fix.** The logger counts modulo 900. The test checks numbers and receipts, and not values, so it is as strict as before.

**How it was shown.** `seq 6000 | tidewatch gauge --dry-run` skips line 999 and no other.
