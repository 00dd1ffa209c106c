# The page was green while the gate said `alert`

An independent test of `48088cfe` found it in a browser. The node had the tutorial's rules file, officers lowered a threshold in the log, and the river stood between the two.

## The cause

A file in the config took the place of the log's rules, and nothing compared them.

## The fix

While the log has a rule whose condition no rule of the file has, the page reports that as a fault, so no rule is `clear` and the page is not green. Names and wording may differ, and the file may have further rules.
Running the log's rules in place of the file was the other way. It would hide an alert of gates that still follow the file.

## The test

`a_page_whose_file_lacks_a_rule_of_the_log_is_not_clear`.
