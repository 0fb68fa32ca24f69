# One httplib2 call stored its commit twice

An independent tester (a model) closed the connection before the response to a commit without a key. The caller got 200, and the stream had two copies, in 3 of 3 runs.

**Cause.** httplib2 resends on a new connection, and was missing from the [callers that need a key](http-callers-resend-commits.md).

**Fix.** Its `User-Agent` is recognized. No such list can be complete; only requiring a key from every caller would be, and that would break plain `curl`.

**Test.** `ConnectionReuseTest` has the header. The script is `testing/faults/edge/httplib2_resend.py`, which needs the package httplib2.

**Cost.** These callers must send a key.
