# The feed of PostgreSQL missed a second host, broke behind a pooler, and named no cure for a certificate

An independent test of `48088cfe` against the documents of PostgreSQL, its client library and PgBouncer found all three.

| What showed | The cause | The fix |
|---|---|---|
| A first host that hung kept the feed from the second | The library's timeout ends once the socket is open, and ours was round all hosts | Each host is tried by itself, within `connect_timeout` |
| An idle feed lost its connection behind a pooler, ten times in 40 s | Its check was prepared and run in two transactions | The check is one unnamed statement |
| A self-signed certificate was refused with `CaUsedAsEndEntity` | The words of rustls were passed on | The message says what a certificate needs. It is still refused |

The follower's service also lacked the `EnvironmentFile` that the manual named.

## The tests

`a_hung_host_hides_no_later_one_and_a_pooler_causes_no_trouble`, with a real PgBouncer, and `tls_is_verified_…` fail on `48088cfe`.
