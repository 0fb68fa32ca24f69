# A token's client stores commits twice at a node without a secret

An independent tester (a model) found this regression of [the salted ids](matched-client-id.md).

**How it showed.** A cluster with TLS was getting its secret node by node. A client connected to a node that had neither the secret nor its new token.
After its next reconnect, 20 pending commits had stored 40 records. A first attempt with a paused node showed nothing, probably because the token arrived during the TLS handshake.

**Cause.** Such a node accepts every credential, and derived the id of an unknown one without a salt. A revoked token also lost its salt when its name was used again.

**Fix.** Before it accepts an unknown `tdm_` credential, the node asks the controller whether its tokens are the latest, as a node with a secret does before it refuses one.
A replaced token keeps its salt.

| Other option | Why not |
|---|---|
| Refuse every unknown token | A client with a leftover token works with an open cluster today. |
| Close the connection when the token arrives | That reconnect would itself repeat the pending commits. |
| Check every credential | The secret would stop working at such a node while the controller is down. |

**Tests.** `RevocationTest.openNodeThatHasMissedATokenGivesItsClientTheSameId` and `openNodeKeepsTheClientIdOfAReplacedToken` fail without the fix.
The script is `edge/client_id_changes_at_open_node.py`.

**Cost.** A client that shows another cluster's token to an open node waits for one query, must not send before `WELCOME`, and cannot connect while the controller is down.

**What remains, by reading.** At a node without a secret, the id can still change for a token without the prefix, and for a revoked one that is deleted after at least 1,024 later revocations.
The clients [now detect that](resend-under-another-client-id.md).
