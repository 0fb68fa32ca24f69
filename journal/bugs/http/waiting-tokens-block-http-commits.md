# Waiting commits of many tokens stopped a node's HTTP commits

A reviewer (a model) suspected that timed-out commits could hold all of `http-max-clients`. A developer (a model) then staged it. On a node of 400 MB, 32 tokens had commits that waited for an unavailable partition, and 10 of 10 commits of another token for a healthy stream got 503.

## Cause

A credential has one shared client on each HTTP thread, and `http-max-clients` bounded their number, which was 24 there. A client with only timed-out commits was closed for a new one, so the same commits succeeded after the timeouts. But a client with a waiting request could not be closed. A thread could also close only its own clients, although all threads shared the limit. The tester of the clients (a model) showed that as CT4-7: with timed-out commits on one of four threads, 30 of 40 healthy commits got 503.

## Fix

The limit assumes 4 MiB for a client, which is what a stalled read can hold. A shared client takes about as much as a viewer, and its commits have their own budget. So a running request now always gets its client, which the limit on connections bounds, and the pool counts 16 KiB for it. `http-max-clients` bounds only the clients without a request, and each thread has its own part of that.

Ending a waiting commit for a new credential, as a new read ends a waiting one, was rejected. A commit is submitted at once, so the node cannot tell one that waits from one that is about to succeed.

## Tests

`SharedClientTest`, `ClientPoolTest`, `clients/waiting_tokens_block_http_commits.py` and `groups/timed_out_commits_hold_clients.py`.

## Limits

Waiting requests can still fill the limit on running requests, which is 384 on that node and about 2,850 on one of 2 GB.
