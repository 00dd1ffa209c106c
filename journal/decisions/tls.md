# TLS, tokens, proxies and names

## The problem

Release 0.1.0 could not pass a security review. It had no TLS and no login, and its clients refused `https://`, so a proxy did not help them.
Trials in network namespaces showed three more faults of the same transport:

- A gauge saved nothing once its name server fell silent and its connection had closed.
- Through nginx's defaults, every command failed, since the client spoke only HTTP/2.
- When its NAT dropped its connections in silence, a follower's gate had no `clear` for 6.9 to 7.9 s.

HTTP, the gauge's MQTT link and the follower's MQTT library each made their own connections. Now `crates/net` makes them all, so each cure is written once.
[The guide](../../docs/tls.md) says what was built.

## Choices that were only reasoned about

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The provider | `ring`, which cross-compiles with gcc alone | `aws-lc-rs` was not tried. It has post-quantum key exchange, and rustls deprecates `ring`'s provider for lacking that. The same readings cross between nodes unencrypted, so it would protect little today. One function names the provider |
| Where handshakes run | In the connection's turns, so [the fair queue and the count of memory](sharing-the-api.md) cover them | Threads of their own would need a second queue and a second limit. The price is that a gauge may wait for one signature, which is longest with RSA |
| A bad client certificate | The handshake proves only possession, and the chain is judged after it | The usual verifier ends the handshake. An expired certificate would then stop a gauge's readings, and a revoked one would keep its endless stream |
| A sensor's last number | It needs credentials | Left open, it would give every gauge's newest reading to anyone who polls |
| Which paths are guarded | All but a short list | A layer on chosen routes would leave the next route open by default |
| Reloading | A look at the files' contents each second, which acts once two looks agree | SIGHUP needs a hook in each tool that renews. Inotify must be taught about renames and swapped links |
| Resumption | None | It would save bytes but no round trip in TLS 1.3, and tickets are state that outlasts a connection |
| Moving a valley to TLS | `tls.allow_plain` serves both at one port, by the first byte | Without it, a node is out of reach from its restart until the roster changes. It is off by default, since it hides a client that has not moved |
| When to use HTTP/1.1 | When ALPN or the server's first byte shows that it must be | To fall back after any failure would have a node that sheds connections get one for each request |
| How credentials reach a client | One dialer for the process | A parameter would pass through every reader, roster walk and broker. The price is that a Rust program cannot hold two sets |

## Measured

All runs were on a machine with a load of 80 to 200 on 32 cores, so small differences mean nothing.

**The main job.** The guide has the table. In the same round of runs, TLS changed the p50 by -5 to 0 ms. The stranger added 1 to 6 ms to the p50 and 6 to 12 ms to the p99, at 435 to 570 handshakes a second.
Each handshake cost the node about 0.8 ms with its accept and close. That is more than its cryptography should take, and was not traced.

The first benchmark sent 2,000 readings a second, with `openssl s_time` as the strangers. It was given up, since the four cores were full before they began.
Its p50 was 45 to 130 ms without TLS, 56 to 81 with it, and 91 to 184 with strangers, who managed only 39 to 82 handshakes a second at each node.
They ran on the nodes' own cores, so it could not tell their cost to a node from their cost to the machine. The present stranger repeats one ClientHello, which costs it little.

**Bytes.** A gauge's start and first reading took 3,039 bytes of TCP payload without TLS, and 4,498 with it. Each later reading took 1,147 and 1,190.

**Far links.** With a round trip of 600 ms, a new gauge's first reading was saved after 1.9 s without TLS and 2.55 s with it, and its fifth after 0.63 s either way. With 1.6 s, the first took 4.9 and 6.6 s. Each is one run.

**Moving a running valley** by the guide's steps, with two rolling restarts and a change of the roster, left a gauge that was never restarted saving each reading within 0.12 s.

**The name server.** After 100 s of rest with it silent, a reading was saved in 0.28 s, which is mostly the lookup's head start.
Writing addresses into the roster's URLs would have been simpler, but certificates and proxies want names, and old rosters have them.

**The NAT.** The first guess was that nonces had cured this fault, and the first trial agreed. But that follower held one connection, so its helpers made new ones.
After a stall of 3.5 s it holds one to every node, and then they are all dead.

| The follower's connections | No `clear` for |
|---|--:|
| To one node | 0.2 s |
| To all four, which only pings end | 4.4, 5.0 and 5.0 s |
| To all four, with `silence.rs` | 0.8, 1.0 and 1.7 s |

Shorter pings or `TCP_USER_TIMEOUT` were not tried, since they would end live connections on thin and lossy links. The rule ends nothing: it only sends new requests another way.

**The NAT, on the way to a broker.** The same fault was left in a follower's MQTT connections, which only pings ended. After a change of address, a piped gauge's reading was saved in 0.2 s, `tail` went on after 4 s,
a gauge's subscription after 8.7 s, the export after 9.5 s, and a remote gate after 11.5 s (one trial). Only the last breaks a promise, the relay's 5 s.

A broker allows one connection for each client id, so here the rule for silence must end the old one. It watches only the state's connection, since a large alert on a thin link would look like silence at every try.
The challenges' connection is renewed with it. A gate beside the broker asked as `relay.sh` does, on debug builds in network namespaces. The first column has five changes of address. The others list each wait of over 5 s, in three runs of 150 s.

| Patience | NAT forgets, no delay | 150 ms round trip, 20% loss each way | 600 ms, 5% loss each way |
|---|---|---|---|
| Pings alone | 11.6 to 12.2 s | 5.8, 6.0, 6.4, 8.8, 9.1 | 6.2 |
| 1.5 s, or twice the last wait (d0939b89) | 3.1 to 4.5 s | 5.1, 5.3, 6.1, 6.9, 7.1, 8.3, 8.8 | 5.2, 5.2, 5.3, 5.4, 5.5, 6.7, 8.5, 8.6, 9.1, 10.6, 13.0 |
| The same, and at least 12 round trips (chosen) | 3.2 to 4.3 s | 8.2, 8.8, 9.0, 10.7, 12.1, 15.3 | 5.2, 6.4, 12.1 |

The guess that the rule would carry over unchanged was wrong: at 600 ms it ended 18 live connections. With 12 round trips it ended none there, so those three waits are TCP's own, and show how noisy the trial is.
At 20% loss it still ended 22. The relay dropped about as often as before, but for longer, which is not traced. Two things were not tried: more round trips, and a second connection under another client id, which would end nothing.
