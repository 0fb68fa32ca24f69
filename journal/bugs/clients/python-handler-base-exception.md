# A Python handler's `BaseException` stopped its inbox

The tester of the clients' fixes found this (FG3-5).

**How it showed.** A handler raised a subclass of `BaseException`, as a panic in a PyO3 library does. There was no retry, no dead letter and no reply to the next input in 45 s, while the host kept the inbox.

**Cause.** The attempt caught only `Exception` and `CancelledError`, so the inbox's task ended.

**Fix.** Every exception fails the attempt, except `SystemExit`, `KeyboardInterrupt` and `GeneratorExit`.

**Tests.** `test_handler_that_raises_a_base_exception_gets_a_dead_letter`, and `groups/python_handler_raises_base_exception.py`.

With `--mode gather`, a child task calls `sys.exit`. That is [another bug](exiting-handler-kills-hosts.md).
