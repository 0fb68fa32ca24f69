# Waiting commits expire after a `trust-disk` that loses nothing

An independent tester (a model) found this. It is only partly fixed.

**How it showed.** 50 of 50 commits that began while no partition had a leader ended as `EXPIRED`, with an unknown outcome.

**Cause.** A recovered partition [refuses earlier ids](pending-commit-over-recovery.md). A client renumbers such a commit unless one of its transmissions went unanswered.
The script wrote all 50 to a dead connection, so we took the result for unavoidable. But when the client first noticed the disconnect, 49 still expired: it left a
starting node at its first refusal, and so discarded the other 49.

**Fix.** After such a refusal, both clients send no commit, and leave when every transmission is answered.

**Tests.** `ClientConnectionTest.leavesACutOffNodeOnceItHasRefusedEveryCommit` and its Python counterpart fail without the fix. In
`answers/trust_disk_expires_commits.py --after-disconnect`, 0 to 7 of the 50 commits now expire, in seven runs. We had expected none. A trace showed `RESEND` for
some commits at the moment of the new leaders' start.

**Cost.** The move comes about one round trip later, or up to 3 s if that node had forwarded one of the client's commits.

## What remains

A commit with an unanswered transmission still expires, so both forms of the script are expected to fail. No node can tell that the trusted disks are current, so
that commit may be in a lost history. These options were rejected by argument.

| Option | Why not |
|---|---|
| Execute it again | That was the earlier bug: an intact partition keeps the first timestamp. |
| Do so only if it has one partition | The lost history can hold its abort, after which its client used a new sequence. A delayed copy of the old one would then be a duplicate. |
| Refuse only ids from before the trusted nodes started | A commit that was written to a dead connection is from before that. |
