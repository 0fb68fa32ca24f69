# The cycle on 48 machines

## Question

On one machine, holding a session's messages for more than a cycle saves no CPU, and the number of partitions changes little but CPU. Neither result need hold with 47 peers,
expensive packets and uneven hosts. So: which hold, cycle and partition count give the lowest p99 on 48 machines at 150,000/s, with and without placement keys, and do
the backlogs of many seconds still appear? A local run has not reproduced them ([benchmark-faults.md](benchmark-faults.md)).
