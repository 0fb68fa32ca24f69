# A node that missed token create calls the token wrong

An independent tester (a model) found this in 8fe76806.

**How it showed.** 86 of 180 clients that connected to a starting node with a new token closed for good with `UNAUTHENTICATED`.

**Cause.** The node treated its stored tokens as current.

**Fix.** Before it calls a token wrong, a node compares its metadata version with a linearizable read at the controller (`MetadataFreshness`).
A flag such as "has caught up since its start" would not do: a node that wakes from a pause has the flag and old tokens.

**Test.** `RevocationTest.newTokenIsNotCalledWrong` fails without the fix. The script is `leads/new_token_refused.py`.

**Cost.** A wrong token takes a round trip to the controller, one at a time per node. While the controller is down it gets a retryable error. Valid tokens are not affected.
