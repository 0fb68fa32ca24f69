# The busier side votes last

It extends the rule of [one-round.md](one-round.md), where only a receiver without a predecessor voted last.

## Problem

A transaction in doubt blocks its healthy stream for a whole outage, and then every sender that writes to that stream. With 4 of 48 partitions down, 85 to 99% of the other exchanges were on time, depending on the run.

We had guessed that the cause was receivers of transactions with a predecessor. A temporary log of each blocking transaction, on 12 nodes, showed four causes:

| Blocked stream | For how long | Cause |
|---|---|---|
| A *sender's* stream that is also a busy inbox | The outage | The coordinator always voted first. One such stream caused most refusals. |
| A receiver that had not voted | The outage | It aborted only if a committed record waited behind it. After 800 ms new writes are refused, so none ever did. |
| The receiver of a successor | 800 ms each | The gateway forwarded successors for 3 s after their predecessor's partition had lost its leader. |
| Any stream whose own leader changed too | The outage | A leader cannot abort an inherited transaction. This remains. |

## Decision

Either side may withhold its vote, and abort alone until it has sent it. The gateway chooses the side, and refuses a successor whose predecessor has a partition without a leader.

| Option | Verdict |
|---|---|
| The gateway counts recent writes per stream, in 16 KiB per loop | Chosen. It needs no message, and a wrong count costs only latency. It needs some seconds to learn a moderately busy stream. |
| Each leader decides by its own stream | Not built. Both might withhold, so one needs a further message first. |
| The receiver always votes last | A sender's chain would take one replication round per transaction. So the receiver does with one predecessor only, and only if it is busier. |
| A busy inbox logs nothing before the coordinator's vote | Not built. It would also cover inherited transactions, but costs a second round for a quarter of the traffic. |

A coordinator with several participants already sent nothing before it had all votes, so the product needed only the flag and the abort. It aborts only for a participant without a leader: for a slow one it would abort every retry too.

## A silent failure

The first version held on 12 local nodes with kills, and failed on 48 machines. Two nodes were cut off silently, and within 20 s the whole cluster fell from 150,000 to 7,000 acknowledgements a second.
A gateway keeps its route to a silent node for about 2 s, unless that is a replica peer. Busy senders on the lost partitions pipelined long chains in that time, and each link's receiver voted first.

The gateway now lets the other side vote last once a partition has committed nothing for 100 ms plus twice its base latency. These are two simulated runs of 16 nodes without replicas, at 10,600 exchanges a second, 5 s after one node was paused:

| | Blocked inboxes among the 300 busiest | Acknowledgements a second |
|---|---|---|
| Before | 12 and 25, the busiest in both | 4,600 and 5,300 |
| After | 0 and 1 | 7,400 and 7,700 |

The rest of the loss is the senders that have written to the lost partition. At first a clearly busier stream overruled the silence, but the retries for a silent receiver made it look busy.
A chain of the first 140 ms could still leave a busy inbox in doubt, which [silent-outage.md](silent-outage.md) continues with.

## The model

`testing/model` lets each transmission name any side, with or without a predecessor. Three mutations are detected within 8 seeds: a coordinator that aborts after it has sent its proposal, one that aborts an inherited transaction, and two sides that both go on withholding.
7,790 seeds passed. Two had failed first, both because the model's last phase ended too early: one before a watermark had reached a peer, and one before a split's children had started. The second also fails without this change.

## Costs

- When the coordinator votes last and its participant is the slower one, delivery takes one more hop, and the result two.
- A burst of three or more transactions of one sender can take one more replication round, if the second goes to a busy inbox.
- With 70 ms added to every sync, such a successor's vote took longer than the receiver's 200 ms, and up to 1.4% of the exchanges aborted. The timeout now grows by three of the receiver's own replication rounds.

[outage-containment.md](outage-containment.md#the-backlog-follows-its-latency) has the measurements.
