# A resumed prefix follow failed because of deleted streams

The tester of clients (CN5) found it. An export that had seen 300 streams could never resume with a token for 100 follows, although only one stream existed.

## Cause

The client opens all known streams at once, and a refusal was final. Closed streams had the same effect.

## Fix

A refused stream opens again when another has ended, or when all have been answered. The refusal is final only if a retry is refused while no other follow is opening and none has ended. A fixed window, which was suggested, would still fail near the limit.

## Tests

`PrefixFollowTest.onlyStreamsThatStayOpenExceedTheLimitOnFollows`, the scripted tests of Python and TypeScript, and `clients/resume_reopens_deleted_streams.py`.

## Cost

A real excess is reported one round trip later.
