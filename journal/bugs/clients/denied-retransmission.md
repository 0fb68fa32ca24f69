# A denied retransmission blocked its sender

An independent tester (a model) found it. A transaction outside its token's scope was sent again after a reconnect, and every later commit of its sender timed out.

The client reported the final refusal, but kept the transaction at the head of its chain and repeated it, waiting for a partition's answer. The gateway refuses it
before any partition sees it, so none ever came. Both clients now finish the transaction with an unknown outcome, as they did for `EXPIRED`. A final refusal depends only on the
content and the token, so no further transmission could succeed.

The tests are `ClientCommitTest.finishesARetransmissionThatIsDenied`, its Python counterpart, and on real processes `answers/denied_retransmission_blocks_sender.py`. The fix has no cost.
