# A host's memory and heartbeats depend on its backlog

The testers of limits (LI8), of leads (LD4), of groups (GR4) and of a user's first week (US7) found this. KN36 was known for TypeScript.

| How it showed | Cause | Fix |
|---|---|---|
| A Python host grew by 1,454 MiB, and a Java host ran out of heap. | Each inbox took one input out of the delivery budget, and held it. | Inputs have two budgets, by size. An inbox without a reservation closes its follow, and waits in line. TypeScript also limits what it fetches ahead. |
| 80 replies of 1 MiB for an unavailable partition stopped the heartbeats and all inboxes. | All transactions waited for one submission buffer. | A host's transactions do not wait for it, since a waiting reply takes the same memory outside it. Stalled replies above half of its size are discarded. |
| Python hosts with 200,000 inboxes removed each other at a join. | A host started or stopped all moved inboxes at once, each with a task. | They move in turns, and an idle Python inbox has no task. |

One budget for all inputs would let slow handlers of large inputs stop the small ones. Leaving the input in its follow until there is room would have used the rewinds of Java and Python, which TypeScript lacks, and whose repeated fetches have no order.

**Tests.** A test of large and small inputs in each language, `credit.test.ts`, `GroupDeadLetterTest.outageDuringAHandlerOrAReplyStopsNoOtherInbox`, and the cases `limits/group_host_memory.py`, `leads/backlog_exhausts_hosts.py`, `groups/waiting_replies_stop_host.py` and `user/join_times_out_python_hosts.py`.

**Cost.** An input that finds its budget used up is fetched twice. Handlers that hang with 32 MiB of inputs stop the other inputs of their size class, with a warning.

All the changes to groups together cost this CPU time, for 40,000 inputs of 200 bytes in 2,000 inboxes with a trivial handler. The releases ran alternately on a saturated machine.

| Host | Runs | 0.3.0 | 0.3.1 |
|---|---|---|---|
| Python | 6 | 4.2 to 4.8 s | 5.0 to 6.5 s |
| TypeScript | 3 | 4.9 to 5.6 s | 5.9 to 6.3 s |
| Java | 3 | 9.2 to 11.2 s | 10.5 to 10.9 s |
