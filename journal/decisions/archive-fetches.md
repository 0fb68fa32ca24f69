# A late fetch is refused, but its reads go on

A fetch holds a share of its gateway's budget, so one that waits for a hung store delays local reads. Release 0.3.0 therefore refused it after 3 s and discarded its work, which made replays collapse.

## Options

Only the last row was built.

| Option | Verdict |
|---|---|
| Start the timer with the job | A store with 400 ms still starves a stream in 8 objects. |
| Read in parallel, and wait for the deadline | One follow of a hung object holds 2 MiB of its connection's 3 MiB nearly all the time. |
| Read in parallel, and discard at 2 s | A store with 3 s of latency serves nothing. |
| Read in parallel, refuse at 2 s, and keep the result for the repeat (chosen) | It needs a second budget, and a table of late jobs. |

The first version let a probe replace the late job of the same record in that table. At 4 s of latency, each result was then replaced before its repeat came, and the follow never advanced. A fetch whose record has a running job is now only refused.

## Results

The earlier numbers are the testers'. The new ones are single runs on 4 cores of a busy machine.

| Case | Release 0.3.0 | Now |
|---|---|---|
| 16,000 records at 200 ms | 1,528 and 5,432 in 60 s, from 33,982 and 50,623 reads | All in 27 s, from 16,706 reads |
| 10,000 records at 100 ms, one node | About 2,000 in 120 s | All in 22 s, from 10,010 reads |
| 30,000 records at 100 ms, three nodes | 2,168 and 1,596 in 120 s | All in 32 s, from 30,173 reads |
| One stream in 10 objects at 450 ms | None in 60 s | All in 1 s, from 10 reads |
| Reads beside a hung object | 60 failed | 1,653 succeeded, none after over 1 s |

A loop's 128 requests limit it to 256 objects a second at 500 ms. A fetch does not name its connection, so two clients' follows on one gateway loop share a queue, while reads have their own.
