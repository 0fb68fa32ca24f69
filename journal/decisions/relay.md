# A relayed session is a tunnel

## Problem

A stream waits while one of its transactions is in doubt. If only the link between two leaders is
down, both keep their majorities, no election happens, and that wait never ends.

## Options

| Option | Outcome |
|---|---|
| Forward single messages, with a source and a destination | Not built. Losses on two hops and every change of path need their own reset protocol, and the relay's queue has no end-to-end bound. |
| Run the unchanged session over a connection made of messages | Chosen. Numbered packets make it behave like TCP, so the handshake, resets and credit apply as they are. The relay keeps no state. |

Costs: the bytes are copied once more at the sender and once at the relay; all lanes share the
relay's commit lane, so a control message can wait behind the other lanes' windows; and each change
of path is a reset, which the control plane briefly sees as a lost session.

A close or a refusal is reported before any relay is tried, and after a close the direct dial goes
first. So the relay does not delay a failover.

In the simulator, with a message every 100 ms, the relay is up within 3 s of a silent cut, one way or
both, in each of 40 seeds. That time is mostly `silence-timeout`. On separate machines one cut link stalled
commits for 2.2 to 4.2 s, longer than a dead node did.

Ending the session at every heartbeat timeout would shorten that, but would add two resets each time a node is
merely slow. So at that timeout a replica peer sends a probe through a relay, and ends the session only if the
answer comes while the direct link is still silent. In the simulator commits then go on within 1.2 s. That has not
been measured on separate machines, and pairs without heartbeats still wait for `silence-timeout`.

## Detecting silence

A `PING` some time after every unanswered message would add two packets to most short conversations,
and with 1,000 nodes nearly all conversations are short. `TCP_USER_TIMEOUT` costs no packet, but
misses a paused process and cannot be simulated. So the `PING` rides on the next message that is sent
after 250 ms of silence. A single lost message waits for its sender's retry, or for the keepalive.

## Bugs

- Starting 200 nodes on 12 to 16 busy cores did not finish in 2 minutes. Each new node probed all
  others; 23,775 handshakes timed out and 15,373 were refused as too early, and each failure added a
  relayed dial, of which 14,011 succeeded. A slow or refusing node had been mistaken for a broken
  link. Such a node is no longer dialed through a relay, is retried later, and gets 8 s for its first
  handshake. A cap on concurrent dials was not built, because dials to silent nodes would fill it and
  delay a failover. The 200-node start has not been repeated with this change.
- Relay packets were decoded in a message handler, where an exception stops the node. The first run
  of the mutated-frame test stopped a node with a short packet. Packets are now validated, and Jazzer
  then ran 365,096 inputs in 76 s without a finding.
- Both directions counted packets from 0, and packet 0 opens a tunnel. The answer to a cancelled dial
  therefore opened a new tunnel at the dialer. It was harmless, and showed only as a count of
  malformed frames in about a quarter of the whole-cluster seeds. The acceptor now counts from 1.
