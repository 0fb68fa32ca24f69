# Machines of one core

## Questions

Local processes share cores and have cheap packets, so they cannot answer these.

1. On 200 machines: does each carry 150 exchanges a second with placement keys, beside its own load generator? What takes its core: packets, the loop or the compiler?
2. Only then, on 1,000 machines: does the cluster form, and carry 150,000/s through a kill, a pause and a power loss, with one connection per pair? What is its highest rate?
3. On 48 machines of 4 cores: does an outage of one replica set still spread, and what do the new choice of successors and the CPU changes gain?

Only 500 machines could be had. So question 2 is asked of 1,000 nodes on 500 machines of two cores, each node on a core of its own.
