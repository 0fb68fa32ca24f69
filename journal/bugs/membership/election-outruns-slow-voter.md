# No election outlasts a slow voter's sync

The simulated operator found this in seed 1638 of `bin/simulate --rollouts`. It repeats on ab111ddb with the change of 26d4cff7.

**How it showed.** After an approved stop, two groups needed the vote of a node whose syncs took 640 ms. They reached terms 230 and 404 without a leader.

**Cause.** A candidate's timeout grows with its attempts, but a member that has only voted or seen a new term waits 100 to 400 ms. Each group had a learner, so two fast members took turns. The slow voter granted each pre-vote at once, and the new term voided the vote that it was still syncing.

The probe had passed because the node was marked as slow only 6.7 s after its fault began, and 0.5 s after the approval.

**Fix.** A member grants no pre-vote while one of its votes waits for a sync. If the election needs that member, no new term can start before its vote is sent. If it does not, the others decide without it. A backoff for every member would also work, but only up to its limit, and would delay elections after a split vote.

**Test.** `ElectionTest.termWaitsForTheSyncOfAVoteThatItsElectionNeeds`. Without the refusal it reaches terms 19 and 22 instead of 3. With the fix switched on at the stop, all partitions of the seed committed 2.9 s later.
