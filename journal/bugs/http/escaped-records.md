# A record of zero bytes made a node with HTTP callers exit

The tester of limits (LI1) found it. 200 event streams and one record of 4,000,000 zero bytes exhausted the direct memory of a node of 2 GB.

## Cause

JSON writes a control character as six bytes. Records were admitted by their received size, and charged at their real size only after they were encoded.

## Fix

A large input is admitted at six times its size, until its output has been charged. The output buffer gets its final capacity at once, instead of growing by copies. Sending such data as `data_base64` was rejected, because programs that read `data` would break. A viewer that exceeds the budget for small outputs is now closed before its thread encodes more, not in a later task.

## Tests

`InProcessConnectionTest.largeRecordIsChargedAtItsLargestEncodingBeforeItIsPassedOn` and `limits/escaped_record_exit.py`.

## Cost

A sixth as many large records are encoded in one pass of a thread, and a record above 256 KiB is scanned twice more.
