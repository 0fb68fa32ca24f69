# A call on a prefix is exact or fails

## Problem

Reads by prefix and lags combined two timestamps, and later pages of a listing were [allowed to be inexact](stat-and-listing-snapshots.md). The easy fix, which fails whenever a leader's undo log is incomplete, would fail almost every long call. The log keeps 30 s, its horizon was one number per partition, a new leader's horizon was its clock, and no state could be undone past an expiry.

## Options

These were compared by reasoning, and only the chosen ones were built.

| Option | Verdict |
|---|---|
| The client sends a `STAT` at the listing's timestamp | Three clients would each need the restart of a first page and a check of the branches. |
| A page includes its states (chosen) | The gateway restarts a first page by itself. It uses the existing messages, so it works at format level 1. |
| Leaders pin a snapshot for its reader | State per reader, and an abandoned reader holds back the cleaner. |
| The client lists everything before its first record | Unbounded memory, and a slow first record. |
| The client requests up to 32 MiB of encoded pages in the background (chosen) | A call needs the undo log only for as long as the listing itself takes. |
| Horizons by ranges of names (chosen) | Retention under another prefix does not fail a page. |

## Decision

Besides the three chosen options, every replica tracks the timestamp of its last trim, delete or expiry, so a new leader serves a listing exactly if there was none since. An expiry records the cursors that it clears, or a list of lags could never finish on a prefix whose streams expire all the time. Reading a leader's clock starts the recording of cursors, which the review had named as the trap.

## A wrong first version

The first version failed every later page after any leader change. `RestoreTest.laterPageOfAListingFailsAfterARestore` restarts all nodes between two pages, and failed. That led to the timestamp on every replica.

## What remains

A list of lags on a very large and very busy prefix can outlast the undo log's memory in all eight attempts. Recording only the first change of each stream after a known snapshot would bound that memory by the number of streams. It was not built.

## Checks

The simulator's `PrefixReadWorkload` counts tasks by reads, lags and paged listings. With the fix removed, `prefix-read-has-one-timestamp` failed within 5 seeds, and `later-page-is-exact` within 11. The cost in latency and in commit rate was not measured.
