# A handler that blocked several times never finished

The tester of the clients found this (CT3-3), in the fix for [blocking handlers](blocking-handler-becomes-dead-letter.md). No release has had it.

**How it showed.** A handler made three synchronous calls of 5 to 9 s, with an `await` after each. It ran 18 times in 120 s on TypeScript hosts, and 27 times in 180 s on Python hosts, without a reply or a dead letter.

**Cause.** At the first `await` of its isolated attempt, the host found itself removed, and withdrew both counts as after a pause. Other hosts wait for a background member only while `G/suspect-attempts` is above 0, so the next call lost the inbox.

**Fix.** Such a host reads the inbox, and keeps the counts while it is the owner. Reading the code showed a second way to lose the inbox: once the host was a member again, the assigned host took it after the handover's 30 s. Hosts now wait for a background member whether or not its host is a member.

**Tests.** `test_isolated_attempt_keeps_its_counts_while_its_removed_host_owns_it`, "isolates an attempt from other groups, also after its host's removal", `GroupDeadLetterTest.suspectWaitsForAnOwnerWithBackgroundHeartbeats`, and `groups/blocking_steps_never_finish.py`.

**Cost.** An isolated attempt that hangs keeps its inbox until its host ends, even if the inbox is assigned to another.
