# Tunnels without a credential exhausted the direct memory

The tester of limits (LI4) found it. 2,800 tunnels stalled one byte before the end of a frame of 64 KiB, and a node of 1 GB exited.

## Cause

Netty's decoder keeps a frame until it is complete, in about 128 KiB that no budget had.

## Fix

A tunnel's frame boundaries mean nothing, so `TunnelDecoder` passes the payload on as it arrives. The gateway's budgets for partial frames, and the small one before `HELLO`, then apply as on the native port. Metering Netty's decoder was rejected: a client may send commits right behind `HELLO`, so its first frames cannot be limited to a small size.

Three related holes were found by reading. The input that waits for the gateway now has a budget, `tunnel_input_bytes`. A tunnel has one unsent pong at most. A partial message of `/v1/websocket` is charged from 4 KiB, not 64 KiB, with its buffer's spare capacity, and decoders get copies, because one byte of a slice kept a whole read buffer.

## Tests

`TunnelDecoderTest`, `ViewerTest.inputThatTheGatewayDoesNotTakeSharesOneBudget`, `MemoryLimitTest.smallIncompleteWebSocketMessageIsChargedWithItsSpareCapacity` and `limits/tunnel_frames_exit.py`.

## Cost

HTTP input is copied once more, and a tunnel's up to twice.
