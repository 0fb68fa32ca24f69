# A late token create restores a revoked token

An independent tester (a model) found this in 8fe76806.

**How it showed.** A node paused with a `token create`. The name was revoked, used again and revoked again. When the node resumed, the first
token was valid everywhere, in 6 of 6 rounds.

**Cause.** Only the revoked record's hash stopped a late copy, and a new token of that name overwrote the record. Pruning had the same effect.

**Fix.** `token.create` takes a `base_version`, as other commands do, once its name has a record or the table has been pruned. The controller
ignores a change that predates a revocation. A revoked record whose name is used again moves to a hidden name, so the table still
shows the latest revocation.

**Test.** `RevocationTest.lateCreationDoesNotUndoARevocation` fails without the fix. The script is `edge/late_create_restores_token.py`.

**Cost.** Using a name again takes one more round trip. The stored format is unchanged.
