# A read failed at its token's limit on follows

Two independent testers (models) saw a read of 100 streams print 50 and fail under `--max-follows 50`. A read opens the follows of later streams ahead, and
the gateway refused those past the limit with a final error.

Both clients now close those follows and go on with half as many, down to one. A retryable error would not have been enough: later streams could take every slot
while the read waits for the current one. A read still fails with `LIMIT_EXCEEDED` if other follows leave it no slot.

The tests are `FollowPlacementTest.readOpensNoMoreFollowsThanItsTokenPermits` and its Python counterpart on a real node. Such a read fetches some records twice.

A later tester (a model) found that such a read held every slot of its token, so that a second read failed in 20 of 20 attempts. A read now marks the follows that it opens
ahead with the flag 32, and the gateway admits those only within half of the limit. Retrying in the client would not have helped a read in another process. The tests are
`readLeavesRoomForOtherFollowsOfItsToken`, its Python counterpart, and `clients/read_takes_all_token_follows.py`.

A review of the code found that a read still failed halfway if it moved to a node without any room. A read that has delivered a record, and is down to one follow,
now sets the flag 64. It is then refused like a resumed follow, so its client retries and searches for another node. Setting the flag at every reopen was
rejected, because the read's own prefetches could hold the room. The tests are `readWaitsForRoomAtItsNextGateway` and its Python counterpart. If no node
has room, such a read now fails only at its timeout.
