# The TypeScript client speaks the binary protocol

## Problem

A trial host in TypeScript needed five connections, because the JSON WebSocket only follows and each commit is an HTTP request. Its author also had to write keys, failover, pings, credit and resumption.
It could neither trim nor delete.

## Options

| | Extend the JSON WebSocket | The binary protocol, in TCP or a WebSocket (chosen) |
|---|---|---|
| Safe retries | Each transaction needs an idempotency key, which the cluster stores for the key window. | Sequences, which the cluster forgets at the watermark |
| A sender's order across a reconnect | The sequences belong to a Java client inside the node, and die with it. A delayed request at the old node can overtake a retry, so the caller must have one transaction in flight. | Each transmission names its predecessor, so a sender pipelines. |
| Consumer groups | Need a new message for name watches | The frames exist. |
| Cost on the node | A Java client per socket, under `http-max-clients` (at most 4,096), and JSON and base64 | An ordinary gateway connection, and one hand-over between threads in each direction |
| New server code | A message for each request, now and with each later feature | One tunnel that knows no frame but `HELLO` |
| New client code | Little | A third implementation of the retry rules |

The JSON option was not built, so the table compares designs and not measurements. The sender's order decided it. The last row is the price: the shared test vectors, and a test that compares keys and positions with the
command line, hold the three clients together.

Node.js uses plain TCP or TLS. That needs no WebSocket library on Node.js 20, and lets the client learn the other nodes, whose HTTP addresses the protocol does not carry.

## Where it is simpler than the Java and Python clients

- **A timeout never drops a transaction.** The others drop one that cannot have committed, which needs stopped senders and a call that resumes them. Here a timeout always has an unknown outcome, and the transaction keeps its position.
  The cost: a long outage of one partition can fill the submission buffer, and then commits to the other partitions get `OVERLOADED`. [That was later fixed](../bugs/clients/typescript-outage-fills-buffer.md).
- **A full consumer closes follows instead of withholding the connection's credit.** That credit returns on arrival, so a slow consumer delays no other and needs no stall detection. A follow that receives a record while its
  consumer's buffer is full is closed, and opens again at the same position. The cost is one wasted window of at most 1 MiB for each such pause.
- **No compression.** Node.js 20 and browsers have no synchronous zstd.

## The tunnel

It refuses the roles of nodes, because a page or a proxy can reach the HTTP port where it cannot reach the native one. Its unsent output counts against the gateway's budget until the kernel has it. Reusing the
in-process connection of the HTTP bridge was rejected: it hands over whole frames, so each stalled page would hold a record of up to 4 MiB outside any budget.

## Checks

Each is one run on three local nodes of a busy machine, so the times are only indicative. [Later runs](../measurements/interfaces.md) have three TypeScript hosts, and time the client.

| Check | Result |
|---|---|
| `group_faults.py --hosts typescript typescript python`: 2,000 agents, a killed and a paused TypeScript host, a killed node, a poison input | 28,108 inputs had one reply each, in order. The median reply took 15 ms, and the slowest 4.1 s. |
| `benchmarks/browser-follow.ts`: Chromium follows a prefix of 40,000 streams while each node restarts in turn | All 200,000 records arrived once and in order, in 22 s. The page changed its node. |
