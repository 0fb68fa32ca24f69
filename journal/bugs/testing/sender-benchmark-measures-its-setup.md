# `bench sender` measured its own setup, and its test depended on speed

**Found by** a CI run on 61197ada, which failed in `tandem-bench`. The kept end of its log did not name the test, so the cause is inferred: on a loaded machine, the module's tests then failed in 2 of 8 runs, both times in `BenchCommandTest.measuresAndChecksOneSender("failures")` with a rate of 0.

**Cause.** `SenderRun` started its clock when it was constructed. The scenario then connects, and creates and deletes 40 streams one after another. With `--warmup 0 --duration 5`, a setup of over 5 s left no measured time.

**Fix.** The clock starts at the first success, and the rate is no longer rounded, so it is positive at any speed. The offered rate has a clock of its own. `bin/test` now ends with the names and errors of the failed Java tests.

**Test.** `SenderRunTest`. `BenchCommandTest` keeps its workload, and reads the rate as a decimal number.
