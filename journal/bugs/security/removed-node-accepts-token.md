# A removed node serves a revoked token

An independent tester (a model) found this in 8fe76806.

**How it showed.** After `node remove` and `token revoke`, the removed process still gave that token its status, metrics and
token list, in 2 of 2 runs. The command had named no node.

**Cause.** A removed node closes its sessions, and kept its last tokens.

**Fix.** A node that was removed, or has excluded itself as a second copy, ends its tokens' connections and refuses new ones. The error is
retryable, so clients with valid tokens move to another node. The secret still works there.

**Test.** `RevocationTest.removedNodeServesNoToken` fails without the fix. The script is `edge/removed_node_accepts_revoked_token.py`.

**Cost.** A monitor with a token can no longer scrape a removed node.
