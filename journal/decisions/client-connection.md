# Client connection: spreading and silence

## Spreading

Every client may be given the same single address. Left there, that node would be the gateway for all
of them. A server could redirect, but it would need to know every gateway's load. Instead, if the first
`WELCOME` names more nodes than the application did, the client draws one at random and moves before it
sends anything. That costs a second handshake once. It closes the first connection before it dials, so
it never has two.

A client behind a proxy or NAT may be unable to reach the advertised addresses, and then loses up to a
second per address before it is back at its own. `pinGateway` turns the learned addresses off for that
case, and for commands that are meant for one node. It is off by default because failover is then
limited to the given servers.

## A gateway that is cut off

The first version moved only on `GOAWAY`. A node sends that when it becomes cut off, so a client that
connected to it afterwards was refused forever while the rest of the cluster worked. The client now also
moves on a refusal that names no partition.

## Silence

A gateway that is paused keeps its socket open, so only silence reveals it. Comparing clock readings
would also fire when the client itself was paused, and after a long garbage collection every client of
a host would reconnect and resend. Silence is therefore counted in timer ticks of 100 ms: a pause of any
length is one tick. The client pings after 2 silent ticks and moves after 10, or 6 if the gateway has been punctual. Ticks do not
count while the application has stopped the reading.

The transport reports only whole frames, so on a slow link one large frame looks like silence. Output
that drains counts as a sign of life, and every second consecutive timeout doubles the limit, up to 8 s,
so that such a frame gets through in the end.
