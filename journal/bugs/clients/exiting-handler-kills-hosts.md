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

**An exit in a child task.** With `sys.exit` under `asyncio.gather`, 12 exits gave no dead letter. The exception leaves the event loop at once, so the handler sees only a cancellation. `asyncio.run` cancels the host while it handles that exception, whose traceback has the loop's `Handle`, and so the context that the task has inherited from the handler. The host now finds the attempt there. `groups/python_handler_raises_base_exception.py --mode gather` ends in the dead letter after 5 exits.

| Option | Verdict |
|---|---|
| Count every exit with a status other than 0 as a death | A signal handler's `sys.exit(143)` would count against all running inputs, and a tool's `sys.exit(0)` against none. |
| Install a task factory | It would replace the application's own. |

**What remains.** In Java, `System.exit` on another thread than the handler's call looks like the application's own, and counts as a close if a shutdown hook closes the member. So does a Python child task's exit on an event loop without `asyncio.Handle`, such as uvloop. `groups/exiting_handler_kills_hosts_for_ever.py --language java --command quit-later` is open.
