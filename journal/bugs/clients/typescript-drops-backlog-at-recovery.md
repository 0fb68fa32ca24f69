# A TypeScript client dropped its backlog when an outage ended

**Found by** the tester of the clients' fixes (FG3-2), in the unreleased fix of CT3-7 (ce7ec701).

**How it showed.** One producer with `waitWritable` had 20 senders on a partition that was away for 20 s. Nothing failed during the outage. At the first success, 1,828 commits got `UNAVAILABLE`, and only 2,328 of 6,000 committed.

**Cause.** The first recovered sender's result counted as other demand for the buffer, while the remaining senders of that partition still counted as waiting for its outage.

**Fix.** The result of a commit that a partition has refused ends that partition's outage for all senders. The report suggested any result of a refused sender. That would restart the outage's 5 s whenever a sender's earlier commit to a healthy partition is answered, so the client remembers the partition for each commit.

**Test.** `outage-share.test.ts`, and `clients/typescript_recovery_drops_backlog.py`.
