# The example agents skipped an input whose reply was refused

An independent tester (a model) found it. One of three replies got `PERMISSION_DENIED`, and no successor ever answered that input.

## Cause

A final failure does not stop a series, and the next reply set `position` without checking it.

## Fix

Each reply expects `position` to be its input's offset. The agents take the results in order, so they act on the first failure.

## Tests

`AgentInputTest.leavesAnInputWhoseReplyFailsToASuccessor` and its twin in `test_cluster.py`; `reports/agent_skips_input.py`.

## Cost

The first reply to each deleted sender now restarts the pipeline, and up to 1,024 answers are computed again.
