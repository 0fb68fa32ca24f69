# A token's HTTP follow goes silent at a removed node

An independent tester (a model) found this in the [fix for tokens at a removed node](../security/removed-node-accepts-token.md). No release had it.

**How it showed.** After `node remove`, a WebSocket with a token stayed open at that node, and got neither records nor `closed`. One with the
secret got `closed` at once.

**Cause.** The HTTP server ended a follow on `GOAWAY`, on a final error, or on a failure of its first handshake. The removed node discards a token's
output, `GOAWAY` included, and sends a retryable error. The follow's in-process client then reconnected for ever.

**Fix.** The client of a follow or a read treats each reconnect like its first handshake. A refusal, or 5 s without a `WELCOME`, ends it with
a retryable error. The timeout is for a node that is cut off while it holds a token's output; that case was not staged.

**Test.** `CredentialTest.removalOfTheNodeEndsFollowsOfTokens` fails without the fix. The script is `edge/removed_node_silent_follow.py`.

**Cost.** A follow that was evicted from a gateway at its connection limit now ends, and its caller resumes it.
