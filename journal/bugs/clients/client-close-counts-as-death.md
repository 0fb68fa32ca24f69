# Closing a host's client counts as a death

The tester of the groups' fixes found this (FC4), in all three clients.

**How it showed.** Five hosts in a row started one slow input, closed their client and exited with 0. The sixth made the input a dead letter.

**Cause.** The client refused new commits before its members ended, so their releases failed with `CLIENT_CLOSED`, and the next host saw a takeover.

**Fix.** `close` ends the members first, and waits for the releases of their busy inboxes. `abort` still acts as a crash. In Java and Python the membership cursor stays until the host timeout, as before, because its removal must not pass the releases and the client accepts no later commit.

**Tests.** `GroupDeadLetterTest.closeOfTheClientIsNoDeath`, `test_closing_the_client_releases_the_busy_inboxes`, "releases its busy inboxes when its client closes", and `groups/client_close_counts_as_death.py` in three languages.

**Cost.** During an outage, the timeouts of these commits can delay `close` by 5 s, or by 10 s in TypeScript.
