# A restart ended an EventSource

An independent tester (a model) found this. A starting node answered 503, which an `EventSource` takes as final.

A caller that accepts `text/event-stream` now gets a retryable error as status 200 with a `closed` event. The cost is that a proxy cannot see this refusal.
`FollowTest.clientCountIsLimited` and `earlier/eventsource_dies_on_restart.py` show it. Reading the code also showed that a repeated `opened` event
started the response a second time. That is fixed too, without a test.
