# A follow from the first timeline missed a recovery

Superseded by [positions](../../decisions/positions.md).

**Found by** the simulator, in 1 of 20,000 seeds. After `recover` and a power loss, a follow that had delivered two lost records stayed open and silent.

**Cause.** The first timeline has the id 0, so even a new client names it only by the history's byte. A new timeline avoided its ancestors' bytes under the current epoch, but the
follow had its byte from the epoch before. They collide once in 255. This is from the trace and the code: the seed did not replay on the commit that we tried.

**Fix.** A new timeline's id also avoids the first timeline's bytes of the last 16 epochs, with the stream epochs 0 to 2. It has no cost.

**A second order of events.** The fix's tester (a model) restored a backup first, and ran `trust-disk` later. The restored timeline, drawn in epoch 0, then became an ancestor under the new epoch,
and 6 of 3,000 follows resumed after a lost record. Only the distance between two epochs matters, so an id now avoids all distances up to 16, whatever its own epoch.

**Tests.** `FirstTimelineTest` draws thousands of histories in both orders. The script is `testing/faults/operator/first_position_after_restore.py`.
