# HTTP commits that timed out leaked timers

An independent tester (a model) found this. Each timeout left a timer on the heap. `CommitCharge` waited for the pending
transaction with a timeout of 365 days, and the client cannot cancel a timer.

It now repeats a wait of 10 s, which costs one wake-up each time. Only `leads/timed_out_commits_leak_timers.py` shows the leak; it has no unit test.
