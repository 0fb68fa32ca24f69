# All probes pass just after the only relay returns

The final tester of release 0.3.1 (FT6-1) found this in d4e3519f. **It is open,** and no fix was tried.

**How it showed.** With the link between two of three nodes cut, the third was paused for 12 s. After 4 of 5 such pauses, all three `/rejoined` probes passed for 0.2 to 0.5 s. Stopping the relay then stopped commits. No record was lost, and pauses of up to 4 s did not show it.

**Cause, from reading and one log.** While the relay is away, `RelayCheck` polls without a relayed session, and clears `dependsOnOneRelay`. The direct sessions resume 0.7 s before the relayed one, and the check passes in between. The fix of rollout seed 8200087 (d35ceca8) closed only the same gap at the relay's loss.

**A fix to try.** Keep that state while the dependent peer is unreachable, until a poll shows that the relay cannot reach it either.

**Test.** `history/relay_returns_before_session.py` is expected to fail.
