# The example agent replies to an input that a restore has removed

This remained from [the same bug of consumer groups](group-skips-input-after-restore.md), which the tester of a user's first week found.

**How it showed.** In `user/restore_skips_new_input.py --language agent`, the caller got a reply to an input that was in no stream.

**Cause.** A restore brings back the epoch and the position that a reply expects. The agent only repaired its position afterwards.

**Fix.** A condition can tell the two histories apart only if something was written after the input. The agent sets the cursor `received` to the timestamp of a batch's last input. That write could itself commit after a restore, so the agent then lets the leader check the input's position. Only then does it send the replies, which expect the cursor. A copy with that value has the input, because both are in one log. This also holds for a recovery that leaves the connection open, so the repair and its two cursors are gone.

Binding a series to a connection, as groups do, would cost nothing, but needs a new public interface and misses such a recovery. It was not built.

**Tests.** `GroupRestoreTest.agentsReplyToALostInputDoesNotCommit` and the fault case fail without the fix. The former replaces `agentSkipsNoInputThatHasTheOffsetOfALostOne`, which wrote the state that such a reply left.

**Cost.** Each batch takes one more commit and one opening of a follow, before its replies. A lone input is a batch, and under load a batch has up to 1,024 inputs. The effect on the highest rate was not measured.
