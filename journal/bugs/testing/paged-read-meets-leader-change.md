# A test of a paged read failed when a leader changed

The full test run found this once, on 9d70a200 and an overloaded machine.

**How it showed.** The TypeScript test "reads several pages of a prefix at one timestamp" got `SNAPSHOT_EXPIRED`.

**Cause, from reading.** It shared three nodes with earlier tests that kill and pause them, so leaderships could still be moving. A new leader has no earlier states, and that error is the promised answer.

**Fix.** That test and Python's two tests of pages run on one node, with the same assertions. They no longer cover pages from several nodes, which the simulator's checker does.
