# A client left a gateway that opened 10,000 follows a second

**Found by** `FollowRecoveryTest.followsThatAreCancelledDuringDeliveryReturnTheirCreditAndState`, when an unrelated change gave its client another gateway than the stream's leader.

**Cause.** A client stayed only if 1/32 of its refused follows opened within 400 to 800 ms. With 257,000 refused follows that is 8,000, and 4,600 opened. We first suspected the
new check of positions, but release 0.2.0 fails in the same way once the test chooses that gateway.

**Fix.** 2,048 openings are always enough. Nothing changes below 65,536 refused follows. The test now chooses its gateway.

**Cost.** A client with more refused follows stays on a gateway that opens about 2,600 to 5,100 a second, even if another has room for all.
