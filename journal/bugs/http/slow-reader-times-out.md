# A slow but steady HTTP reader got `TIMEOUT`

An independent tester (a model) found that a read failed after about 1,900 of 8,000 records if its caller took three records a second.

The node stops the read's client while the socket is full, and such a caller needs minutes to drain the kernel's buffers. The client counted that time as a
wait for the cluster. It now counts only the periods in which it reads. The same mistake was in the 60 s for a complete response to leave, which no longer
applies to a read. Watching the socket's progress was rejected, because the kernel reports it only in steps of about a megabyte.

`RequestIsolationTest.readDoesNotTimeOutWhileItsClientIsNotReading` and `edge/slow_reader_times_out.py` show it. The cost is that a read whose caller never reads
keeps its client until its connection closes, as an event stream does.

The same large steps made the node close steady callers below about 1 MB/s as stalled, while the budget for large records was full. Another independent tester (a model) saw that for
7 of 10 callers. HTTP sockets now have the other connections' limit of 256 KiB on unsent bytes in the kernel, so a caller counts as stalled only below about 128 KiB/s.
`StalledCallerTest.kernelQueuesLittleOfAResponse` and `edge/steady_readers_are_aborted.py` show it.
