# A handler's lost position blocks its inbox

The tester of the groups' fixes found this (FC5) in Python. Java and TypeScript had the same rule. No release has had it.

**How it showed.** After a restore, a handler followed another stream from a position whose record was lost. The host called it again without a limit, and the inbox's next input got no reply.

**Cause.** The host took every `HISTORY_CHANGED` for an outage. That holds for a commit, but a follow gets it again each time.

**Fix.** A handler's `HISTORY_CHANGED` is a failure if its outcome is known, which a commit's never is. `EXPIRED` stays transient, because a handler gets it only from a commit.

**Tests.** `GroupContextTest`, `test_changed_history_is_a_failure_only_from_a_follow`, "counts HISTORY_CHANGED as a failure from a follow, but not from a commit", and `groups/stale_position_blocks_inbox.py`.

**Cost.** None.
