# A WebSocket could not resume 40,000 follows

An independent tester (a model) found this. Their offsets take 2.5 MB, and the node closed the socket at 2 MiB without an event.

A message now has the limit of a body, within the existing budget of requests, and a larger one gets `closed` with its cause. One message can thus take more of that budget.
`FollowTest.messageLimitFollowsTheHeapAndIsReported` and `edge/websocket_resume_too_large.py` show it.
