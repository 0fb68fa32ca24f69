# Credentials and TLS

## The problem

One shared secret, sent in clear text, made its holder an administrator, a reader of every stream and
a peer. A peer can write any Raft message, so every agent host could rewrite history. The join
commands were ordinary `ADMIN` commands. The commit path has a budget of 17 us of CPU per exchange, and
TLS must keep 80% of the plain rate.

The options below were compared by reasoning. Only the chosen ones were built.

## What identifies a node

| Option | Verdict |
|---|---|
| The secret, also with TLS | Every administrator's machine could be a peer, and the secret could not change without stopping the cluster. |
| A certificate and the secret | Tolerates a CA that also signs other things, but has the same rotation problem, and nodes send the secret to addresses that a join request names. |
| A certificate alone | Chosen. The cost is a rule: the CA signs nothing else. |

Clients and peers share a port, so the client certificate is optional in the handshake, and `HELLO`
decides. A relayed session needs no check of its own: its packets travel only inside sessions.

A challenge and response would hide the secret without TLS, but the connection could still be read and
taken over. Instead both ends refuse plaintext outside loopback until told otherwise. The client needs
its own check (`allowPlaintextCredential`): it sends `HELLO` first, so a server's refusal comes after
the token has crossed the network.

## Tokens

Signed tokens need no table, but revoking one does. Random tokens with a replicated table of hashes
need one mechanism, and the cluster's metadata already reaches every node and its disk. The caller
generates the token and sends the hash. If the server generated it, the client's automatic retry of an
`ADMIN` request would create a token that nobody has seen.

A revoked token keeps a record. Without it, a delayed repetition of the create request would revive the
token, and a delta could not express the removal. Old records are pruned, and a node from before the
pruning gets the whole table. A node adopts a change before its own disk write, so that a stalled disk
does not delay a revocation.

A commit pays one volatile read per frame, and for a token one binary search over disjoint prefixes per
name and right, with no allocation. This cost was not measured by itself.

A listing could filter the merged page, but then a token with a narrow prefix would scan the whole
cluster, and its timing would reveal other streams. It lists each readable prefix in turn instead.

The first follow limit of a token was per connection. That bounded nothing, because a token can open
thousands of connections, so it is now per node.

## The cost of TLS

Two loops in one process over loopback, BoringSSL, an AMD EPYC with VAES, one batch in flight. Thread
CPU in ns per 1,000 bytes, as sender / receiver. The machine was busy (load average 29), and there are
only two runs of 0.8 s, alternated.

| Batch | Run | Plain | TLS |
|---|---|---|---|
| 4,000 bytes | 1 | 3,850 / 3,851 | 4,774 / 4,711 |
| | 2 | 5,782 / 5,771 | 7,149 / 7,224 |
| 60,000 bytes | 1 | 512 / 503 | 751 / 743 |
| | 2 | 354 / 345 | 551 / 571 |
| 8 of 60,000 bytes | 1 | 421 / 335 | 919 / 666 |
| | 2 | 199 / 176 | 461 / 436 |

For large batches TLS adds 0.2 to 0.5 ns per byte on each side, and nodes send or receive about 19 KB per
exchange in all.

A saturated node spends 13% of its samples on TLS: 5.4% in BoringSSL's AES-128-GCM, 3.1% in its copies, about 2% in
Netty's merging of writes, and 1.3% in allocating a buffer per record. Only the last two can be tuned. In one thread
without sockets, with 200 KB per flush from uncached memory, the ns per 1,000 bytes were as follows (sender / receiver,
the range of three alternated runs on a busy machine):

| Provider, bytes per `wrap` | Writes of 2,200 bytes | Writes of 60,000 bytes |
|---|---|---|
| BoringSSL, no merging | 1,328-1,975 / 624-850 | 245-373 / 189-312 |
| BoringSSL, 16 KiB (Netty's default) | 502-834 / 182-310 | 273-393 / 194-290 |
| BoringSSL, 64 KiB | 493-894 / 210-351 | 276-453 / 199-342 |
| BoringSSL, 256 KiB (chosen) | 448-883 / 195-361 | 247-462 / 179-358 |
| JDK, 16 KiB | 587-1,183 / 555-903 | 425-588 / 536-798 |

256 KiB was 9 to 27% cheaper for the sender in two runs, and 5 to 18% dearer in the third. Then `peak` was saturated for
10 s in tmpfs, on an idle machine, alternately (exchanges/s, and in parentheses per CPU-second):

| Round | Plain | TLS, 16 KiB | TLS, 256 KiB |
|---|---|---|---|
| 1; the CPUs waited 42, 36 and 0.4 s for the host | 148,082 (16,345) | 127,900 (14,287) | 155,785 (17,305) |
| 2 | 183,500 (19,048) | 146,133 (15,872) | 152,549 (16,461) |
| 3 | 184,442 (19,434) | 148,632 (16,072) | 147,251 (16,249) |

In the two undisturbed rounds TLS kept 79.6 and 80.6% of the rate with 16 KiB, and 83.1 and 79.8% with 256 KiB. So the
goal is reached with no margin, and the setting gains about 2%, which is within the noise. The rate falls by more than
the profile's 13% because only the loops are saturated, and perhaps because the copies evict the cache.

At 23f7e17, with 240,000/s offered in the same way, three alternating rounds had 162,300, 162,393 and 173,275/s plain, and 129,311, 128,970 and
142,610/s with TLS. That is 79.7, 79.4 and 82.3%: 80.5% together, and just under the goal in two rounds.

TLS 1.3 in BoringSSL has no choice of cipher, and it picks the fastest one. The handler comes from
`SslContext.newHandler`, which decrypts all records of a read into one buffer. Kernel TLS would save the copies in and
out of BoringSSL, but Netty does not support it, and it was not tried.

The TLS handshake has no timeout of its own. The acceptor sees a connection before the handshake, so
its timeout and its bound on pending connections cover both.

## A test that proved less than it seemed

A node with a foreign certificate was refused with "only a node may run the join commands", not by TLS:
a dialer withholds a certificate whose issuer the server does not list. The server's verification is
exercised by a second test, whose foreign CA copies the real CA's name.

## Open

A client id has 64 bits and can be searched for offline. Keying the hash with a cluster secret would
prevent that, but the client would then learn its id only from `WELCOME`. The gateway does not bound a
commit's submit time, because a client cannot lower it again after a wrong cluster clock.
