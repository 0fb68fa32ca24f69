# Writers that retried after the last fault

A tester's script ran eight Python writers with timeouts of 2 ms to 2 s, through 55 s of kills, pauses and reboots. In its only run, they were still retrying 25 s after the last fault.

We first suspected the rules for stopped senders, because the script retries, discards and mixes keyed transactions. Reading them showed no cycle, and the nodes' logs had the answer.
The last fault paused two of the three nodes for 2.5 s. Both resumed after 1.8 s, which the script did not cause, and exited within 30 ms without an error code. No one started them again, so the writers were right to retry.

The time of the pause is inferred from the third node's log. A stopped process cannot resume itself, so a signal came from outside. The likeliest is the `SIGHUP` and `SIGCONT` that a process group with stopped members gets when its shell exits; we could not prove that.
Four runs of the script at 82c55802 passed all its checks, and its writers ended within 0.5 s.

The logs could not tell a signal from a crash, because a node stopped silently. It now logs that it has received a signal.
