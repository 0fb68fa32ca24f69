# Two tests of overdue partitions passed by chance

**Found by** a run of the scenarios after unrelated changes. `overdueInboxStillVotesLastForASenderThatHasJustFallenSilent` and `senderIsFreedFromAReceiverThatHasBeenSilentForAFewRoundTrips` of `BusyInboxTest` failed.

**Cause.** A gateway's loop judges a partition by its own transactions. Both tests gave the loop its latency samples and its evidence of a silence through two clients, and the simulator assigns each connection to a random loop. The two had shared a loop until the random sequence changed.

**Fix.** Each test uses one client, and three bursts so that a round of samples ends however the first burst is split. The waits before the last transaction and the assertions are unchanged, and so is the product.
