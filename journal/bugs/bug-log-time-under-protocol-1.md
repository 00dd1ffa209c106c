# Liars can set log time back under protocol 1

Status: open until a valley's authority sets protocol 2. An independent review of the design found it.

[The fix](bug-liars-set-log-time-back.md#why-it-was-undone-at-first) was tried under protocol 1. It changes how a head is derived, and a valley of old and new nodes stopped or forked. So it needs the change of protocol.

The test is `known_issue_one_tick_does_not_set_log_time_back_under_protocol_1`.
