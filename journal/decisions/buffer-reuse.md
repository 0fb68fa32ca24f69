# Small buffers from a stack

## Problem

With 47 peers, nearly every message has its own batch, and so its own buffer. On 48 machines Netty's allocator had 8% of a node's samples, and copies 6%. Its cache per thread
is a queue, so it hands out the buffer that has been unused for longest.

## Options

| Option | Result |
|---|---|
| Netty's adaptive allocator | −3 to +3% on 12 local nodes |
| Unbounded stacks of buffers of at least 4 KiB (6b8fa695) | −2 to −5% on 12 local nodes. Reverted, because small nodes do not budget for that memory. |
| One output buffer per loop and iteration, which batches share | Not built. One small message to a stalled peer would keep the whole buffer. |
| **A bounded number of buffers of 512 bytes to 32 KiB, on a stack per thread** | On 48 machines the loops took 157 and 138 µs per exchange, against 159 and 151. The allocator's share of the samples fell to 2.2%. |

The last row is two slots of 12 s each, [in one cluster](../measurements/main-job-on-48-machines.md#single-changes), and the first slot had a backlog. So the gain is 1 to 9%, and the profile suggests about 5%.

## Costs

The buffers take at most 1/128 of the heap's size, and 28 MiB, of direct memory, and are never freed. Beyond that, requests go to the pool, so an overload behaves as before.
The measured version let a buffer that grows take new memory from the operating system, which would cost a page fault for each 4 KiB of a large record. It now takes it from the pool,
through an interface of Netty's `internal` package, which `StackAllocatorTest` covers.

A second class of buffers also made their accessors virtual calls. [A later change](buffer-class.md) ended that, and raised the limits to 128 KiB and 36 MiB.
