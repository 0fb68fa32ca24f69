# A TypeScript prefix follow starved some streams

The tester of clients (CL10) found it. With a backlog, up to 44 of 60 streams got nothing for over 15 s.

## Cause

Paused streams resumed only while the buffer was at most half full, and the others kept it fuller.

## Fix

While any stream is paused, another pauses instead of getting more credit, and joins the end of the queue. One that resumes and finds the buffer full again keeps its turn.

## Tests

`prefix-follow.test.ts` and `clients/typescript_prefix_follow_starves.py`.

## Cost

While the buffer is full, a stream's follow is opened again after every 512 records.
