# Reused ids and late commands

## A sequence with two contents

A client that sends one sequence with two contents breaks the protocol. But each partition logs the first
`PREPARE` that it sees, so parts of both could commit together, and readers saw half of each.

| Option | Verdict |
|---|---|
| Hash each transaction at the gateway | A second pass over every payload |
| Tag each transmission, and abort if the tags differ | No work per byte, but it also aborts honest resends, during a failover, with their whole chains |
| Digest only the names and lengths | Misses two payloads of one size |
| Fold the record checksums into a digest (chosen) | The gateway computes them anyway, now while it parses. It adds 4 bytes to each `PREPARE`, yes vote and query. Its CPU cost was not measured by itself. |

A digest alone was not enough. A leader counted votes from any partition, so a no from the other content's
coordinator could abort a participant whose own coordinator had committed. A leader now counts only its own
peers' votes. Votes that overtook the `PREPARE` are dropped if any of them does not fit, and recovery asks again.

Finished ids need no digest, although an earlier entry assumed so. Every partition of a settled transaction has
logged its decision, so a settled id can vote no. The exception is a peer that was recovered with data loss: it
gets a yes, so that a resend can restore its part, and there a reused sequence can still be half visible. Two
contents also have equal digests once in 2^32.

`MisbehavingClientTest` sends 154 combinations of two stream lists and held messages. It replaces three tests
that only required that no node stops and no stream blocks.

## A submit time in the future

A partition forgets a client once the horizon passes its last submit time. A time far ahead kept the entry for ever.

| Option | Verdict |
|---|---|
| Clamp the time at the gateway | Two transmissions of one id would get different times, and a forgotten id could be logged again |
| Refuse at the leader | A refusal is a `FENCE`, which carries the time |
| `REFUSED` at the gateway, above one day ahead | Built first, and wrong. A node that starts while it is cut off reports its own clock. A client never lowered its submit time, so one such report had it refused until real time caught up. |
| `EXPIRED` at a gateway that accepts writes, and the client lowers its time (chosen) | A sequence that was sent once is renumbered. One that was resent ends as unknown. |

## Late administrative commands

One seed in 100,000 ended with a node still draining after its drain was cancelled. The controller already compared
record versions, but the gateway read the version when the frame arrived, so a copy that was delayed between the
client and a gateway looked new. The same held for `remove`, for `token.revoke` after the name was given to a new
token, and for `retention`, where a late copy of a short limit deletes records. The other commands only move
state in one direction.

| Option | Verdict |
|---|---|
| Remember command ids | It does not stop a first copy that arrives late, and needs a rule for forgetting |
| The latest client timestamp wins | The order of two operators' commands would depend on their clocks |
| A first call returns the version, and the second names it (chosen) | Only a caller that still waits can make the second call |

A command must raise the version even if it changes nothing. Otherwise a cancel that finds the node active succeeds,
and the drain that is still on its way applies afterwards. Polling would then write the metadata four times a second,
so `tandem node` polls with `progress_only`, which also stops a waiting `drain` from undoing another operator's cancel.
Each partition has one version for all retention rules, which needs no record of removed prefixes; concurrent commands
repeat until each has applied everywhere. `DelayedCommandTest` covers these.
