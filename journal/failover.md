# Failover under load

## Problem

An election takes tens of milliseconds, in the simulator and on real nodes. But with 380,000 follows and 50,000
exchanges a second on three nodes, the worst delivery after a kill was 2.1 s, and the node's *return* was worse: the
cluster fell to 30,000/s for five seconds, and the worst delivery was 7 to 15 s. These were single runs on a shared machine.

## The return

The restarted node got each partition's leadership back as soon as that partition had caught up, two seconds after it
was seen alive. It was then still catching up on the others, with uncompiled code and no stream in memory, and each
transfer made the gateways subscribe to 6,000 streams that it had to load from its store. Every exchange touches two
partitions, so a third of the leaders being slow slowed more than half of all exchanges.

Under load a node now gets leaders back only after 15 s, and each loop hands over one every 2 to 8 s. An idle cluster
still rebalances at once. In the next run the worst delivery during the return was 0.9 s, and the rate held.

## The kill

What remains is not the election. A third of the clients reconnect and reopen 125,000 follows, and the surviving gateways
renew 85,000 subscriptions at new leaders, on two nodes that now carry the whole load. That is more than a second of CPU, in
code that has rarely run. On a quiet machine the worst delivery was 0.8 s.

Compiling without uncommon traps halved the worst latency in one run, and costs about 8% of the steady CPU. It was not kept.
Subscriptions on standby at the followers would remove the renewals, and triple the leader's share of a follow's memory.

## The pause

Peers give up on a silent node after 850 ms, and its clients after a second. Almost nothing commits meanwhile, because the
transactions that wait for the silent node fill their clients' windows. The backlog of 50,000 then drains in two seconds, so
the worst delivery was 2.9 s. Shorter timeouts were not tried: on 240 small machines the present ones already expired
falsely. Keeping transactions that wait for a suspect node out of the window is the next thing to try.
