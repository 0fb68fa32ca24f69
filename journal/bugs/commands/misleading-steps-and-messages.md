# Documented steps failed, and messages misled

## Finding

The tester of the operator's tools saw `status` stay `unavailable` because of an expired token (OP6). `cluster init --timeout 60` gave up after 10 s (KN61). A tester in the role of a new user found the rest: the unit overrode `data-dir` (US8), `status` asked a removed node (US9), nginx needs TLS 1.3 (US10), the setup wrote a record before a restore (US11), the summary had only ids (US13), the HTTP port gave a cryptic error (US14), and the AOT cache followed the umask (US15).

## Cause

`status` counted expired tokens as suspended, and the first connection had a fixed timeout. The others were omissions.

## Fix

Each is corrected where it arose. `status --json` has the field `removed`, on which the command asks its other addresses. The TypeScript client already named the port as a cause.

## Test

`TokenSuspensionTest.expiredTokenNeedsNoConfirmation`, `ClusterCommandsTest`, `StatusAccuracyTest`, `FrameSplitterTest`, `test_wire_vectors.py` and `packaging/test-archive`. On real processes: `operator/expired_token_keeps_status_unavailable.py` and `known/init_ignores_timeout.py`. The unit and the setting of nginx were not run.

## Cost

None.
