# Clients kept a new node from joining

An independent tester (a model) filled a member's `max-connections`, and a new node could not register there.

**Cause.** A node's calls counted as client connections.

**Fix.** Calls with a node's credential have a count of their own, with the same limit. Without any limit, they would be unbounded in a cluster without a secret.

**Test.** `ConnectionLimitTest.nodeJoinsAMemberThatIsAtItsLimit`. The script is `testing/faults/leads/join_at_connection_limit.py`.
