# A read failed at its token's limit on follows

Two independent testers (models) saw a read of 100 streams print 50 and fail under `--max-follows 50`. A read opens the follows of later streams ahead, and
the gateway refused those past the limit with a final error.

Both clients now close those follows and go on with half as many, down to one. A retryable error would not have been enough: later streams could take every slot
while the read waits for the current one. A read still fails with `LIMIT_EXCEEDED` if other follows leave it no slot.

The tests are `FollowPlacementTest.readOpensNoMoreFollowsThanItsTokenPermits` and its Python counterpart on a real node. Such a read fetches some records twice.
