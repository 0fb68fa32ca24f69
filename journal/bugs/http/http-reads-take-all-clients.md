# Reads and event streams took all HTTP clients

An independent tester (a model) found this. Idle event streams, or reads of a partition without a leader, made all other calls fail with 503,
because all clients had one quota.

Shared clients now have their own quota. Once half of the exclusive clients are in use, a read or event stream first waits for its leaders on the shared client.
That costs one more round trip, and up to twice as many clients can exist. Reads that lose their leader after their start still keep their clients.
`FollowTest.clientCountIsLimited`, `FollowTest.readsWithoutALeaderLeaveClientsForOthers`, `reports/o3_event_streams_block_commits.py` and `leads/waiting_reads_block_http.py` show it.
