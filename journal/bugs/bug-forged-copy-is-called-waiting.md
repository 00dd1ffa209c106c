# A forged copy is called `waiting` while the log is slow

Status: open. It was among the known issues with no test.

While the log is slow, a node holds a copy of what another node has without checking its signature, and answers `waiting` at once. A forgery is refused only when the copy is overdue. It never gets a receipt.

To check each copy at once would spend the processor time that the hold saves in an overload. To say nothing meanwhile would make an honest node look dead to its gauge. We built neither.

`known_issue_a_forged_copy_is_not_called_waiting_while_the_log_is_slow` shows it.
