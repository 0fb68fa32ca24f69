# Clients were refused below `max-connections`

An independent tester (a model) got 17 to 41 of 50 permitted connections beside 60 event streams.

**Cause.** Each loop had a fixed share of the limit. The listener chose a loop by its sockets, and HTTP's clients count without one.

**Fix.** The node has one count.

**Test.** `ConnectionLimitTest.limitAppliesToAllLoopsTogether`. The script is `testing/faults/reports/connection_limit_per_loop.py`.
