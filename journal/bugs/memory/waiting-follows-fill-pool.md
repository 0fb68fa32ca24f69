# Follows of an unavailable partition stopped requests for healthy streams

It was an earlier lead, and a developer (a model) staged it. A client opened 150,000 follows of an unavailable partition on a node of 400 MB, from a cursor with a name of 255 bytes. Then 78 of 80 HTTP commits and reads of a healthy stream failed.

## Cause

A follow holds 192 more bytes and its cursor's name until its leader has resolved the start. [Only the pool limited that](uncharged-requests.md), so that a bulk open is not refused sooner. But those bytes stay for a whole outage. They took the pool to 7/8, where every other budget has only its guarantee.

## Fix

While the pool is above 3/4, openings may use only what the node's follows and leaders leave of `follow-memory`, and at least 1/32 of it. A connection with few follows is exempt, as from the limit itself. So waiting follows take no more than open ones can, or than the part of the pool that caches could have.

Charging openings to `follow-memory` was rejected by arithmetic. A follow already pays for its leader's part before that exists, and a node of 2 GB would have refused a bulk open of 1,000,000 follows.

## Tests

`MemoryPlanTest.followsThatWaitForALeaderLeaveRoomInThePool` and `overload/waiting_follows_fill_pool.py`.

## Cost

A bulk open that comes near `follow-memory` gets refusals a little sooner, which its client retries.
