# Waiting commits of many tokens stopped a node's HTTP commits

An earlier lead said that timed-out commits could hold all of `http-max-clients`. A developer (a model) then staged it. On a node of 400 MB, 32 tokens had commits that waited for an unavailable partition, and 10 of 10 commits of another token for a healthy stream got 503.

## Cause

A credential has one shared client on each HTTP thread, and `http-max-clients` bounded their number, which was 24 there. A client with only timed-out commits was closed for a new one, so the same commits succeeded after the timeouts. But a client with a waiting request could not be closed. A thread could also close only its own clients, although all threads shared the limit. The tester of the clients (a model) showed that as CT4-7: with timed-out commits on one of four threads, 30 of 40 healthy commits got 503.

## Fix

The limit assumes 4 MiB for a client, which is what a stalled read can hold. A shared client takes about as much as a viewer, and its commits have their own budget. So a running request now gets its client, which the limit on connections bounds, and the pool counts 16 KiB for it. `http-max-clients` bounds the clients without a request, and each thread has its own part of that.

Ending a waiting commit for a new credential, as a new read ends a waiting one, was rejected. A commit is submitted at once, so the node cannot tell one that waits from one that is about to succeed.

## A regression

The first version had no bound for queries either. The tester of that fix (a model) showed as FU5-1 that the old limit had also protected the gateway. With 340 credentials that each asked for 300 KB of states, the partial results together passed the gateway's hard limit. Each failed before it was complete, and its client repeated it. In 67 s, 2 requests were answered and 678 timed out.

So at most `http-max-clients` shared clients can have a running `stat`, listing or `lag`, as before, and commits do not count. The same load then got 2,695 answers in 41 s, and 503 for the rest, each within 2.3 s. Queries of that many tokens that wait for an unavailable partition therefore still keep out other tokens' queries.

## Tests

`SharedClientTest`, `ClientPoolTest`, `clients/waiting_tokens_block_http_commits.py`, `groups/timed_out_commits_hold_clients.py` and `overload/stats_of_many_credentials_time_out.py`.

## Limits

Waiting requests can still fill the limit on running requests, which is 384 on that node and about 2,850 on one of 2 GB.
