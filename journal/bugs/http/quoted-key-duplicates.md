# A quoted key wrote a duplicate

An independent tester (a model) found this. The key `"call-81"` wrote two records when it was sent as `Idempotency-Key` and then with `append`, because only HTTP removed the marks.

Keeping the marks would make the keys that released versions stored miss, so the header is now refused with the outcome `unknown`.
The cost is that callers who quote the header must stop. `RequestTest.idempotencyKeyCommitsOnce` and `edge/quoted_key_duplicates.py` show it.
