# A slow but steady HTTP reader got `TIMEOUT`

An independent tester (a model) found that a read failed after about 1,900 of 8,000 records if its caller took three records a second.

The node stops the read's client while the socket is full, and such a caller needs minutes to drain the kernel's buffers. The client counted that time as a
wait for the cluster. It now counts only the periods in which it reads. The same mistake was in the 60 s for a complete response to leave, which no longer
applies to a read. Watching the socket's progress was rejected, because the kernel reports it only in steps of about a megabyte.

`RequestIsolationTest.readDoesNotTimeOutWhileItsClientIsNotReading` and `edge/slow_reader_times_out.py` show it. The cost is that a read whose caller never reads
keeps its client until its connection closes, as an event stream does.
