# A TypeScript client dropped a backlog for a quota that was gone

The tester of the clients found this (CT4-5).

**How it showed.** A quota refused a sender for 2 s. When its backlog reached the timeout 28 s later, 356 to 380 of 1,000 calls got `QUOTA_EXCEEDED`, and were dropped.

**Cause.** A sender's last error was cleared only at a disconnect. Java and Python also clear it at each final answer.

**Fix.** TypeScript does so too.

**Tests.** The scenario `test_quota_drops_nothing_once_the_sender_has_committed_again`, and `groups/typescript_stale_quota_drops_backlog.py`.
