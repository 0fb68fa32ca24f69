# A host's memory grows with its replies (open)

The tester of the groups' fixes found this (FC3). A host of release 0.3.0 has it too.

**How it showed.** 600 inboxes each held one small input, whose handler returned 500 KB at once. A Java host with a heap of 256 MB exited with `OutOfMemoryError`. A Python host peaked at 315 MB, and a TypeScript host at 418 MB.

**Cause, from reading.** Only inputs are charged before a handler starts, and a host's commits do not wait for room in the submission buffer.

**Why it is open.** A host could start no further handler while its unfinished replies exceed a budget. A reply's size is known only when its handler returns, so that alone does not bound the handlers that have started together. The fix needs a limit on those too, which must not let slow handlers stop other inboxes.

**Test.** `groups/replies_exceed_host_memory.py` is expected to fail. The guide states the limit.
