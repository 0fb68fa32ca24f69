# One group's fatal input made a dead letter in another group

The tester of the clients found this (CT3-1), in all three clients. No release has had it.

**How it showed.** One process ran two groups. After five exits that one group's input had caused, a healthy input of the other group was a dead letter.

**Cause.** Each group had its own scheduler. Both suspects rose through the levels together, and ran their isolated attempts at the same time.

**Fix.** All hosts of a process share one scheduler, also those of different clients. Java's is therefore thread-safe, and uses the JDK's timer, since any client can close. A host that ends releases its slots, or its hanging handler would keep the other groups from ever isolating an input.

**Tests.** `GroupDeadLetterTest.fatalInputOfAnotherGroupInTheProcessIsNotHeldAgainstAHealthyOne`, `test_hosts_of_one_event_loop_share_their_scheduler`, "isolates an attempt from other groups, also after its host's removal", and `groups/two_groups_share_a_death.py` in three languages.

**Cost.** An isolated attempt now delays all groups of its process.

**What remains.** Python shares the scheduler within an event loop, and Node.js within a thread.
