# A token's follow limit made healthy inputs dead letters

The tester of the clients found this (CT4-4), in all three.

**How it showed.** A host had 100 inboxes, and a token with `--max-follows 100`. After its replies had waited 60 to 90 s for an outage or a quota, 7 to 15 inputs were dead letters.

**Cause.** Before it repeats a reply, a host checks the input with a second follow. That follow's `LIMIT_EXCEEDED` counted as the reply's own error.

**Fix.** No error of the check is a failure. The host logs it, and follows the inbox again after 5 s. Retrying only the check was rejected, because it never succeeds while the inboxes use the whole limit.

**Tests.** `ConsumerGroupTest.refusedCheckOfAnInputIsNoFailure`, `test_refused_check_of_an_input_is_no_failure`, and `groups/follow_limit_makes_dead_letters.py` in three languages.

**Cost.** Without a spare follow, a handler whose reply waits runs again about every 10 s.
