# A TypeScript test raced the end of a follow

**Found by** the full CI, on a machine whose host withheld half of its processors.

**Symptom.** "commits a reply after a reconnect only if the inbox still has its input" saw one call of the handler for the changed input instead of two.

**Likely cause.** The test resets the connection during the first input, and changes only its own copy of the second input's stamp. If the end of the closed inbox has not arrived before the reset, the follow resumes with the true position. The host then rightly takes both inputs for checked. We read that from the code, and did not reproduce it.

**First fix.** The test also reset the connection during the second input, so that this reply always needed its own check. It then no longer showed that the first reset alone causes the check of a queued input.

**Fix.** The handler waits until the proxy has passed `FOLLOW_ENDED`, and then for a `STAT` on the same connection, before it resets. No follow can resume then. The test runs once with the reset at each input. A host that takes the check of one input for a check of its whole queue fails the first of these runs.
