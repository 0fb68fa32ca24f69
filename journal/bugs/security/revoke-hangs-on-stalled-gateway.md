# token revoke times out at a gateway whose disk has stalled

An independent tester (a model) found this in 8fe76806.

**How it showed.** With the syncs of one of three nodes hung, 3 of 9 revocations timed out and left the token valid.

**Cause.** Commands evaluated their status rounds against the gateway's stored metadata, and waited until that was current.

**Fix.** A status round uses the latest committed metadata, which also serves `drain`, `remove` and `token list`. `recover` relied on the
stored copy, so it now asks that the survivors have stored the version before it restarts a group.

**Test.** `RevocationTest.gatewayWithAStalledDiskRevokes` fails without the fix. The script is `leads/revoke_hangs_on_stalled_gateway.py`.

**Cost.** None is known.
