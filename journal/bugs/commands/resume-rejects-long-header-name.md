# `follow --resume` rejected its own output after a long header name

The tester of the clients (CL13) found it, with a valid header name of 55,000 bytes. The command exited with 2 at every later start.

## Cause

The parser had Jackson's default limit of 50,000 for names.

## Fix

It now has the limit of a record's headers, as the parser of transactions does.

## Tests

`StreamCommandsTest.followResumesAfterARecordWithALongHeaderName`; `clients/resume_rejects_long_header_name.py`.

## Cost

None.
