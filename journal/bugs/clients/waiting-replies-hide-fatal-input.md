# Replies that waited for a quota kept a fatal input from running alone

The tester of the clients found this (CT4-6), with hosts in all three languages.

**How it showed.** 300 inboxes had a reply that waited for a full quota. A fatal input was no dead letter after 601 s and 8 deaths, and healthy inputs waited up to 161 s. Without the quota it took 25 s.

**Cause.** An attempt counted as running until its reply had committed, so it acted like a [handler that never returns](waiting-handlers-hide-fatal-input.md).

**Fix.** An attempt stops counting once its transaction has stalled. A suspect then also removes its counts, because its handler has returned. An isolated one does that before other attempts start.

| Option | Verdict |
|---|---|
| Stop counting when the handler returns | Encoding and sending a reply can still exhaust the memory, which would count against the isolated input. |
| Keep the counts of a suspect | The waiting inputs would rise with the fatal one, and a level with over 8 suspects isolates none. |

**Tests.** `GroupDeadLetterTest.fatalInputIsFoundBesideRepliesThatWait`, `test_stalled_reply_is_no_suspect_and_prevents_no_isolation`, and `groups/waiting_replies_hide_fatal_input.py`.

**Cost.** One more transaction for each suspect whose reply stalls.
