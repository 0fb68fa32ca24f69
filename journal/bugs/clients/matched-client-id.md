# A token's holder takes another client's id

The review of the [threat model](../../decisions/security.md) found this, and an independent tester (a model) showed its effect.

**How it showed.** A client with another client's id committed 2,000 transactions. The other's next commit then failed, because its sequence counted as finished.

**Cause.** An id was 64 bits of the SHA-256 of an identity that the client chooses. Records show ids, so about 2^64 / N hashes matched one of N, offline.

**Fix.** `token create` gives each token 128 random bits, which only the nodes store, and which go into the hash. Each guess now costs a connection.
`WELCOME` tells the client its id.

A key for the whole cluster [had been rejected](../commits/reused-transaction-id.md), because a client that lives through the upgrade would change its id and store its pending commits twice.
A client never changes its credential, so a salt per token changes no id. For the same reason a node without a secret, which accepts any credential, still uses the token's salt.
Reserving a range of ids for salted tokens would have protected them from the old ones too, but old ids cover all 64 bits.

**Tests.** `ReusedIdTest.otherTokenDoesNotFinishTheSequencesOfAClient` and `otherTokenLearnsNoOffset` fail without the fix. The latter expected `EXPIRED`, and now expects the
other token's own record. The script is `leads/matched_client_id_blocks_commits.py`.

**Cost.** A token takes 16 more bytes, and `WELCOME` 8. Earlier tokens can still search until they are rotated. With a new token, `getClientId()` is valid only
after the first connection, and is wrong in older Java clients, which use it for nothing themselves.
