# A restore or a recovery of the controller suspends all tokens

## Problem

A revocation is a change of the metadata. A restore returns to earlier metadata, and so does a recovery from a node that missed the change. The leaked
token then worked again, and nothing said so. `testing/faults/edge/restore_revives_token.py` shows both. No surviving disk knows which tokens were revoked, so only an administrator can.

## Design

Each token has a flag. A suspension counts as a revocation for the version checks of sessions, gateways and leaders, so it needed no new enforcement.
It always starts a new epoch of the metadata. Otherwise a node that starts later, with a higher version from the lost history, would replace it.

**`partition recover` and `trust-disk`** publish the suspension before their first lossy step in the controller, because they restart partitions in the same step.
The choice of a fork's side suspends too: the selected node may never have received the other side's revocations.

**After `disk set-cluster`** a node refuses all tokens, as a gateway and as a leader, and asks the controller's members whether they are in the same state.

| Answers | Action |
|---|---|
| A majority was not restored | One of them has every completed revocation. The node takes their metadata, and suspends nothing. |
| At least half were restored | It has the controller suspend all tokens. |
| The controller confirms that the node's stored metadata is current, and it has no active token | The node clears its mark. |

## Options that were rejected

All were weighed by reasoning.

| Option | Why not |
|---|---|
| `set-cluster` edits the stored metadata | Disks with different versions would produce different contents under one version. |
| Any marked node suspends the tokens | Restoring one disk of a running cluster would lock out every client, and so would each restored node that starts after the confirmation. |
| The controller's leader suspends when it sees a higher recovery number in its term | Recovered partitions serve before that entry commits. An upgraded cluster with an earlier recovery would be suspended as well. |
| One flag for the whole table | An administrator could not confirm the urgent tokens first, and new tokens would be suspended too. |
| The final error `UNAUTHENTICATED` | Every application would need a restart after the confirmation. |
| A warning in a healthy `status` | Every client with a token is refused, so the cluster is unavailable to them. |

## Limits

A move or a copy runs the same command as a restore, and so also needs the confirmation. A restore in place without the command has the same inputs as a reboot.
With one controller member restored, one intact and one down, the restored node refuses tokens until the third returns or is replaced.
