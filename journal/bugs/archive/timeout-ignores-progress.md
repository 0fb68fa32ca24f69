# Requests that shared a slow link timed out while their bytes arrived

The tester of the archive's fixes (FA1, FA6) found it. At 10 Mbit/s, `backup verify` and `backup create` always failed after 42 s, which was a regression. At 5 Mbit/s, a replay discarded over 80% of its responses.

## Cause

The deadline allowed 2 Mbit/s for each request, whatever its progress, and parallel requests divide the link.

## Fix

The timeout counts from the last 16 KiB that the request has transferred, for S3 and signed URLs, and from the last call for a directory. Fewer bytes do not count, so a response that arrives byte by byte still ends.

## Tests

`RequestFaultTest.timeoutCountsFromTheLastStep`, `outside/shared_link_times_out.py` and `outside/replay_on_shared_link.py`. In one run each, `verify` took 53 s, and the replay took 103 s and read its 61 MiB once.

## Cost

A very slow request can last much longer. `create` still reads its sample of up to 256 MiB. An incremental backup of 61 MiB therefore took 54 s at 10 Mbit/s, against 4 s for release 0.3.0.
