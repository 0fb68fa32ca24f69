# Listing streams

## Problem

A page merges the store with the streams that changed since the last checkpoint. Each listing copied all changed streams in its range
on the loop, and all listings of one read round ran in one task.

## Options

1. **Keep the changed streams sorted.** Each stream's first commit after a checkpoint would pay for a tree insertion. Not built.
2. **Scan them in slices, and keep the first names.** The loop does not stall, but each listing still visits every changed stream. Not built.
3. **An index that listings build.** Chosen. The first listing inserts the changed streams, 32 per step, and later ones only
   those that changed since. A listing then visits its page, and the deleted streams within it. Commits pay nothing.

A leader runs two listings at a time, and refuses more than 1,024 unanswered ones with `OVERLOADED`, which the gateway retries.

## Result

One node, 300,000 new streams, and 1,000 concurrent listings with a page size of 1. One run each, on a heavily loaded machine.

| | All listings | Slowest commit meanwhile |
|---|---|---|
| Before | 24.4 s | 15.0 s |
| After | 0.72 s | 0.09 s |
