# Waiting HTTP batches stopped commits of healthy streams

**Found by** an independent tester (a model), on real processes of 400 MB. A caller sent batches of 200 KB, in which one of 100 lines waited for an unavailable partition.
Then 10 of 10 batches for a healthy stream failed, because the memory for requests was full.

**Cause.** [The earlier fix](outage-blocks-http-commits.md) released each line's part of `commit_bytes`, but the whole body stayed charged to `request_bytes` until the last line ended.

**Fix.** A batch drops its body once its lines are submitted. When a line ends, the charge for its text shrinks to a bound of its result and response: 32 bytes per offset and 8 per character of an error.

Releasing the whole charge when the caller leaves was rejected, because the results stay in the heap until the last line ends, and it would not help while callers wait.

**Left open, and [closed later](../../decisions/http-batch-results.md).** Each line stays charged 512 bytes for its result and its part of the response, so about 35,000 lines in waiting batches still fill the quota of a 400 MB node. The offsets of lines with many appends count too.
Freeing that memory needs a response that is sent line by line, with the results after a waiting line kept in a compact form. That was not attempted. `clients/waiting_batches_block_http_commits.py --small-lines` shows it.

**Tests.** `clients/waiting_batches_block_http_commits.py` and `MemoryLimitTest.waitingBatchReleasesItsBodyAndTheChargeOfFinishedLines`, which also fails if the charge is released while the body stays in the heap.
A node of 200 MB survived 922 MB of such batches in 40 s from 16 callers.

**Cost.** Each line of a batch adds one task to its connection's thread. The effect on throughput was not measured.

**A later failure under load.** The case with `--small-lines` once failed on a busy machine, and we did not have its log. We ran it with both live nodes on one core beside three busy loops, and printed the errors and the quotas. It passed, but its control, which has no waiting line, failed 1 of 10 requests: 11.1 of 12.7 MB of `commit_bytes` still held healthy lines, because the caller sends 150 batches without waiting for them. They had drained 13 s later. So a starved node can fail the case by an ordinary overload. Without the busy loops, the 150 waiting lines held 0.1 MB.
