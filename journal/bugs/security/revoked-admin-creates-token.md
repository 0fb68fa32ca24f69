# A revoked admin token creates a new token

An independent tester (a model) found this in 8fe76806.

**How it showed.** The old token sent `token create` to a node that was starting or cut off. The new token became active in 6 of 6 restarts.

**Cause.** The right was checked once. The command then waited for current metadata, which held the revocation, and went on.

**Fix.** `CommandException.runStep` checks the token again before each step of any administrative command. A change of tokens also carries
the metadata version under which it was authorized, and the controller ignores one that predates a revocation.
The same mistake let a revoked token run `recover` on a cut-off node, where no leader can refuse it. That now needs the secret, as does
`trust-disk`, unless a majority of some group answers.

**Test.** `RevocationTest.revokedTokenCreatesNoToken` and `tokenCannotRecoverAnIsolatedNode` fail without the fix.
The script is `leads/revoked_admin_creates_token.py`, also with `--restart`.

**Cost.** A revocation can make the client repeat another token's running command. Recovery from the loss of every majority needs the secret.
