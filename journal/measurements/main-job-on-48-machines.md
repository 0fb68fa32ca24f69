# The main job on 48 machines

## Questions

[The first runs](cycle-on-48-machines.md) were single, and their starved nodes flapped. Local runs have no stolen processors and cheap packets, so they cannot answer these:

1. Do 1, 2 or 4 partitions per node give the lowest p99 on uneven hosts, and what does each cost in CPU?
2. Does the measure of a node's wait for processors end the flapping, and the windows above 1 s?
3. Does the cleaner without index scans remove the 70 µs that retention added?
4. How do CPU, latency and the highest rate compare with c0ce3aa5 in alternating runs?
5. What do a slow node, a power loss, a replica set without its majority and a lost zone cost there?
