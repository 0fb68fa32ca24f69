# Where the results of a waiting HTTP batch are kept

## Problem

One line of a batch can wait for a whole outage. Each finished line stayed charged 512 bytes until then, also after its caller had left. About 35,000 such lines
filled the request memory of a 400 MB node, and commits of healthy streams got `OVERLOADED` (`clients/waiting_batches_block_http_commits.py --small-lines`).

## Options

| Option | Verdict |
|---|---|
| Send each result when it finishes, as `tandem commit` does | This was the planned fix, and it is wrong. The header `Tandem-Timestamp` would leave before the later lines commit, so a caller that passes it to another node would lose its order. Results are also promised in line order, so it frees nothing if the first line waits. |
| Put that timestamp in a trailer | Existing callers read the header, and many libraries drop trailers. |
| End a waiting line early when memory is short | It needs a timer to tell a waiting line from a slow one. Not built. |
| Keep results in binary, and drop them when the caller leaves (chosen) | No change for callers. |

## Decision

`BatchResponse` keeps a committed line with one append in about 21 bytes: two flags, the timestamp, the offsets, the line number and an index. It formats JSON only for the
response, 32 KiB at a time, so the end of an outage does not expand all waiting batches at once.

A node allows one connection per 256 KiB of heap, and 32 KiB of request memory for each on average. So batches of up to about 1,000 lines reach the connection limit first.
Larger ones can still fill the memory while their callers wait, by arithmetic at about 600,000 lines on that node.
