# A handler that called `sys.exit` killed hosts for ever

The tester of the clients found this (CT3-4), in Python and Java.

**How it showed.** After 15 exits of a Python host there was no dead letter, and the inbox's next input had no reply. A Java host with a shutdown hook that closes its member did the same.

**Cause.** These exits run the host's cleanup, which released the inbox as at an orderly close, and so removed its counts.

**Fix.** The host does not release the inbox whose handler exits. Python sees the `SystemExit` in the handler's task. Java looks for `Runtime.exit` in the stacks of the threads that are calling a handler.

| Option | Verdict |
|---|---|
| Count `SystemExit` as a failure, and go on | A signal handler's `sys.exit` can surface in any handler, and the process would then ignore the signal. |
| In Java, count a death if any thread is in `System.exit` | An orderly exit beside a slow handler would count, and five of them would make a dead letter. |

**Tests.** `test_handler_that_exits_leaves_its_counts`, and `groups/exiting_handler_kills_hosts_for_ever.py` in both languages.

**What remains.** An exit from another task or thread that the handler has started looks like the application's own, and counts as a close.
