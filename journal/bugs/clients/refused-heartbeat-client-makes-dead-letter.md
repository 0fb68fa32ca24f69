# A token's limit on connections made a blocking input a dead letter

A tester of the clients (CT4-3) found this in 4a61d65f, from an earlier tester's lead.

**How it showed.** Three Python hosts shared a token that admitted just them. An input whose handler blocked for 15 s became a dead letter after five calls, in 2 of 2 runs, although no host died.

**Cause.** An isolated attempt counted whether or not its background heartbeats worked. The second client was refused, so the host was removed, which looks like its death. TypeScript passed only because its worker waited longer for the connection than the handler blocked.

| Option | Why |
|---|---|
| Run the attempt without counting it | A fatal input would then kill hosts for ever. |
| Wait for the connection inside the isolation | The host's other inboxes would wait too. |
| **Give up the slot, make no claim, and retry** | The blocked owner keeps its inbox, and its reply commits. |

**Cost, from reading.** While the token stays at its limit, each retry holds the host's other inboxes for up to 2 s, and logs why.

**Tests.** `test_isolated_attempt_waits_for_its_first_background_heartbeat` fails without the fix. TypeScript has only the case, `groups/connection_limit_makes_dead_letter.py`.
