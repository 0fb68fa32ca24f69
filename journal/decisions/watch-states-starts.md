# The gateway states where a watched stream starts

## Problem

Clients guessed from the order of announcements whether a stream was new, where it began, and whether an ended one had changed. Each guess was wrong after some fault.

## Options

These were compared by reasoning, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Is it new? | Remember which hash ranges have been listed, as the tester suggested | It still skips the streams that writers create in an unavailable partition at the moment it returns, and those in a partition whose listing waits for a transaction in doubt. |
| | Cluster time at the start, for all partitions | Timestamps can be ahead of it, so `tail` would deliver records from before the call. |
| | Each partition's clock, but at most cluster time plus 0.5 s (chosen) | One number, which survives reconnects and splits. A wrong clock moves the start of a follow that has not opened yet, and nothing else. |
| Where does it begin? | A new kind of start, which the leader resolves | It has no text for a stored position, and hides an expiry between the announcement and the follow. |
| | The announcement has the start offset (chosen) | It needs a new message, and a `STAT` per trimmed stream at format level 1. |
| Has it changed? | Check every ended stream after each reconnect, or each one that is missing | It doubles the follows of short-lived streams without any fault. |
| | One digest of all timelines (chosen) | Checks run only after a restore, a recovery or a reboot of most machines. |

A client holds the timestamp and the digest as opaque bytes, so the three clients have no rule about either.

## A start at a time

The tester suggested dropping a new stream's records from before the time in the client. A follow of one stream from a future time starts at the tail and drops nothing, so a new stream now simply starts at its first record.

## Checks

The simulator's `PrefixWorkload` now has every kind of start but an offset, and checks for silent and for false trims. With their fixes removed, `new-stream-ignores-start-time`, `watch-lists-start-offsets` and `watch-fixes-its-start` failed in seeds 169, 244 and 271. Only a scripted test detects `watch-reports-changed-history`.

The first two versions of the workload missed `watch-fixes-its-start` in several hundred seeds. Its followers opened before the faults, and a returning partition's poll beats its first commit. One follower now starts when writes pile up, and loses announcements in a reconnect before it has opened.
