# A token's command stays on a node that is cut off

An independent tester (a model) found this regression of [the refusal of tokens](cut-off-node-serves-revoked-token.md).

**How it showed.** With one node of three cut off, 8 of 20 runs of `status` and `token list` timed out, although they had all three addresses.

**Cause.** Such a node sends `GOAWAY` after a command has failed with `UNAVAILABLE`. The new refusal took another path, which did not note the failure.

**Fix.** Both paths share `ConnectionRequests.failCommand`. That alone hid the advice to use the secret while most nodes are down, because the timeout then named a failed connection.
Both clients now report a command's last refusal in preference to that.

**Tests.** `RevocationTest.cutOffNodeSendsAwayATokenWhoseCommandItRefuses` fails without the first part. `tokenIsToldToUseTheSecretWhileMostNodesAreDown` and
`test_timed_out_command_reports_its_refusal_after_a_disconnect` fail without the second. The script is `leads/token_command_stays_on_cut_off_node.py`.

**Cost.** Such a command spends 2 s at the node that is cut off.
