# An oversized WebSocket frame got no error

An independent tester (a model) found that a message over the limit ended its connection without an event or a close frame, if it was a single frame.
The earlier test passed because the JDK's client fragments its messages.

The decoder's exception reached `HttpConnection` first, which closed the channel. It now passes the exception on. After its close frame the node also
ends only its output, and discards the input for up to 5 s, because a close with unread input sends a reset that can discard the event.

`MemoryLimitTest.oversizedWebSocketFrameGetsAClosedEvent` and `edge/oversized_frame_has_no_error.py` show it.
