# Tokens expire by cluster time

## Problem

A token for a browser must end by itself. Revoking each one needs a service that remembers it, and a majority of every partition.

## Design

A token's record has its creation time and its lifetime. The node that handles `token.create` supplies the time, and a repeated command is compared without it, so a retry cannot extend a token. The check is in `Access.findConnectionError`, which already ends a revoked token's connections and withholds their output. The error has the condition `revoked`, so all clients stop without a change.

| Choice | Rejected alternative |
|---|---|
| Cluster time | The node's wall clock: one wrong clock would end every token, or keep them for ever. |
| A node refuses tokens with a lifetime until its time is confirmed | A restarted node begins at its last age mark, where an expired token is valid again. `TokenExpiryTest.tokenExpiresWhileAllNodesAreDown` covers it. |
| The next `token.create` deletes the expired records once they take 128 KiB | A revocation at the expiry: each raises the revocation version, and briefly refuses the commits of all tokens. Deleting each at once sends the whole table to every node. |
| Stored tokens | Signed tokens would scale further, but need a signing key, its rotation, and a second kind of revocation. |

## Limits

Each token is one change of the metadata, and about 25,000 can be valid at once. After over a week of downtime, cluster time can be behind for ten minutes. A token that expired meanwhile worked for that long, until [release 0.3.1](../bugs/security/token-outlives-expiry.md).
