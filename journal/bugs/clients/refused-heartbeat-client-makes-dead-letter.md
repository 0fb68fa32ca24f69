# A token's limit on connections made a blocking input a dead letter

A tester of the clients (CT4-3) found this in 4a61d65f, from an earlier tester's lead.

**How it showed.** Three Python hosts shared a token that admitted just them. An input whose handler blocked for 15 s became a dead letter after five calls, in 2 of 2 runs, although no host died.

**Cause.** An isolated attempt counted whether or not its background heartbeats worked. The second client was refused, so the host was removed, which looks like its death. TypeScript passed only because its worker waited longer for the connection than the handler blocked.

| Option | Why |
|---|---|
| Run the attempt without counting it | A fatal input would then kill hosts for ever. |
| Wait for the connection inside the isolation | The host's other inboxes would wait too. |
| **Give up the slot, make no claim, and retry** | The blocked owner keeps its inbox, and its reply commits. |

**A regression.** The tester of that fix found (FG5-1) that each retry first stopped the host's other inboxes, until their handlers and the refused connect had ended. Their replies fell from about 80 a second to 35, and to 14 beside a handler of 8 s. After a refusal, a host now waits 5 s and connects before it requests the slot. A backoff alone would still stop them for up to 12 s each time. Connecting first at every suspect would start a thread for each.

**Cost.** While the token stays at its limit, that input and its inbox wait, with a warning.

**Tests.** `test_isolated_attempt_waits_for_its_first_background_heartbeat` fails without the fix. TypeScript has only the cases, `groups/connection_limit_makes_dead_letter.py` and `groups/connection_limit_slows_host.py`.
