# A revoked token makes a moved node create an incarnation

An independent tester (a model) found this gap in the [enforcement of revocations](../../decisions/revocation.md).

**How it showed.** A node missed a revocation, and restarted at a new address while the others were paused. The revoked token ran
`partition recover --lost` there, without `--accept-data-loss`, and the node created an incarnation by itself. In the one run that resumed
the other nodes, the cluster became healthy again.

**Cause.** A waiting node required the secret only with `--accept-data-loss`, but acts on the list of lost nodes without it too.

**Fix.** A waiting node requires the secret for every `recover`.

**Test.** `RevocationTest.tokenDeclaresNoNodeLostAtAMovedNodeThatWaits` fails without the fix. The script is `edge/revoked_token_creates_incarnation.py`.

**Cost.** A valid token cannot get the report from a waiting node.

**What remains.** With the secret, the report still creates the incarnation, without which moved survivors have no sessions.
