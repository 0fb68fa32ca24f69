# An open-loop load with bounded memory

## Problem

At three times the sustainable rate, two thirds of the offered exchanges have to wait somewhere. Dropping
them hides their latency. Queueing them with payloads takes 20 GB in 30 s at 450,000/s.

## Decision

Each client has its own seeded Poisson process, with the share of the rate that its agents' weights add up
to. A backlog is then only a position in that sequence. When the client's buffer is full the host stops
drawing, and tries again 1 ms later. Order is kept, and latency still counts from the intended time. The
same split lets several machines generate one load without talking to each other.

Rejected on paper: one global sequence (needs a queue per client, and one full client blocks the rest), and
a virtual thread per agent (300,000 timers, and a wake-up per exchange).

Measured with 3 nodes on one core and a 600 MB heap, at 10,000/s offered and 2,843/s committed: the pending
count stayed at 14,727 while the backlog grew to more than 67,000.

`committed_per_s` counts acknowledgements by arrival. Counted by intended time, any overloaded run that
drains afterwards would report its full offered rate.

## Cost of the generator

With an in-memory driver that commits and delivers inline, `peak.json` at 500,000/s (48 clients, 380,000
follows, full check) held the rate for 5 s on 5 threads, at 7.1 µs of CPU per exchange, JIT compilation
included. That is one run on a heavily loaded machine, and its lag (p99 211 ms) says nothing. It leaves out
the real client, whose cost at that rate has not been measured. Every report has `generator.lag_ms` and
`generator.cpu_s`; look at them before blaming the servers.

Generator threads wake at most every 250 µs. The delay counts as latency: the median lag at low rates was
0.2 ms. The collector is ZGC with a pre-touched initial heap; G1 was not compared.

## Mistakes

- Repeated submissions were sent after new exchanges, and an overdue one held new exchanges back. On a
  starved machine the generator's own lag then showed as 3,510 refusals. They are now sent first.
- With a heap limit of 40% of 125 GB, ZGC warned about the kernel's limit on mappings, and pre-touching made
  `bench --help` take 5 s. The heap is now capped at 24 GB, and touched only for a run.

## Whether the generator is the limit

With three replicas the nodes saturate near 184,000/s on 12 cores, where the generator uses 10 of its 20. To drive it
harder, a cluster with `--replicas 1` in tmpfs was offered 300,000 to 500,000/s, once. It acknowledged 296,000 to 325,000/s with
its nine loops saturated, and the generator used 11.2 cores: 36 µs per exchange. So it is not the limit up to 325,000/s.
500,000/s would need about 18 cores, and has not been shown.

At 170,000/s a quarter of its time is sleeping and waking, which does not grow with the rate, and a fifth is ZGC. A longer
round than 250 µs would save wake-ups, but it would also batch the arrivals that the nodes see, so it was left alone. Under
overload its own lag has a p99 of 15 to 390 ms, against a maximum of 6 ms in steady windows at 50,000/s; latencies are then seconds in any case.
