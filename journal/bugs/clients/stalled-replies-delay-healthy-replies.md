# Replies that waited for a quota delayed healthy replies by over a minute

The tester of the clients' fixes found this (FG3-3). It was a regression of the [reply budget](replies-exceed-host-memory.md), and no release has it.

**How it showed.** 600 inboxes had a reply of 1 MiB for a receiver with a full quota. Other inboxes got one input a second, with a reply of 20 KB to a healthy stream. 5 of those 60 inputs waited 75 to 89 s, in each of the three clients.

**Cause.** A reply that had stalled for 5 s was discarded, and returned 30 s later as a first reply. Such replies filled the quarter that is kept for first replies. A healthy reply was then dropped, and queued behind all blocked second attempts, which drain at 32 MiB in 5 s.

**Fix.** The inbox remembers the size of a discarded reply that has stalled. Its next attempt reserves that size in a separate budget, of a quarter of the submission buffer. A lower priority in the same budget was not built, because a lasting overload would starve those attempts after the quota is raised.

**Test.** `groups/stalled_replies_delay_healthy_replies.py`, in three languages. Without the fix, the Python host's worst wait was 99 s. With it, the worst waits were 3 s in Python, 4 s in TypeScript and 10 s in Java, and no healthy handler ran twice. Each figure is one run on an overloaded machine.

**Cost.** A host can hold a further 16 MiB of replies in each size class.

**What remains.** Until a reply has waited for 5 s, the host cannot know that it is blocked. So by the rule, a healthy reply that is dropped during the first 5 s of a burst still queues behind the burst's second attempts. With `--probe-delay 0` the case is open: the first six healthy inputs waited 85 to 90 s in one Python run, and the other 54 did not wait.

One attempt (62f87d78, reverted) granted the memory to the oldest and the newest waiter in turn. Those six inputs then waited 1 to 5 s. But when 300 further blocked replies followed, two healthy ones waited 93 and 94 s, so it only moves the delay to the middle of a burst. Taking turns by receiver was not built, because one quota or partition can block any number of receivers. A fix needs the client to know which streams are blocked before it has tried each reply.
