# The first build of online backups

Commit 5accc22e has `backup create`, `verify` and `restore`, with their design, docs and tests. The next commit reverts it, for three reasons:

- Two cases of `BackupTimestampTest` fail. With one link held, the backup does not get past reading the clocks within 200 ms. We guessed that a new cluster delays its first keyed commit, but a commit beforehand changed nothing.
- Error Prone rejects a nested future in `BackupContext`.
- Seeds 8000255, 8003341 and 8007441 ended with a request's timeout, the first after a leader change. They ran with [another change](overload-backoff.md#a-failed-change-of-the-simulator), and are not traced.

It adds row types, so applying it again must raise the data format.
