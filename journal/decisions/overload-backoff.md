# Refused requests back off

## Problem

Since positions name their record, each follow's start is a request to the leader. In about one seed of 1,000, a `stat` then never returned. In seed 5122 (5df5ba69), a gateway
repeated 110,000 refused requests a second, at a fixed delay of 20 ms. In seed 130059 (75b1f971), the leader's queue of loads was full whenever the repeats arrived together.

## Decision

A request that is refused as `OVERLOADED` waits for a random time, whose limit doubles from 20 to 640 ms. Other refusals keep 20 ms. With only that change, both seeds pass on their
commits, in 15 and 31 simulated seconds. The cost is up to 640 ms more after an overload ends. Sending many starts in one request would reduce the load itself, and is not built.

Seed 7002108 (4fefe1c7) had the same cause, with 5.5 million repeats at one gateway, and passes there with only this change. Without it, `PartitionMemoryTest` counts 239,181 refusals and allows 65,825.

## A failed change of the simulator

Seed 7002615 (4fefe1c7) failed because a closing client committed between the final states and the listing. Waiting for all calls of closing clients made 203 of 7,443 seeds fail,
nearly all on calls of clients that never returned. The cause was [a bug of `close`](close-resumes-reading.md).
