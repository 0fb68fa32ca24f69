# nginx withheld server-sent events

An independent tester (a model) found this. No event passed a default nginx, which buffers responses.

Event streams now have the header `X-Accel-Buffering: no`, at no other cost. `FollowTest.eventStreamTurnsOffProxyBuffering` and `earlier/sse_behind_nginx.py` show it.
