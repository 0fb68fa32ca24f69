# NDJSON refused a byte order mark after line 1

An independent tester (a model) found this. Concatenated files failed over HTTP, which skipped the mark only at the start of the body.

It is now skipped on every line, at no cost. `RequestTest.everyLineMayHaveAByteOrderMark` and `leads/small_contract_checks.py` show it.
