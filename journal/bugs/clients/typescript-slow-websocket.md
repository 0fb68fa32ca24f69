# A TypeScript client reconnected for ever on a slow WebSocket

The tester of the clients and connectors (CN8) found it. At 160 kbit/s, a follow got no record in 45 s, on 18 connections.

## Cause

A WebSocket reports only whole messages, and one of 64 KiB took longer than the silence timeout.

## Fix

The timeout doubles after each established WebSocket that times out, up to 16 times its setting. A prompt `PONG` resets it. Smaller messages would only have moved the limit, and cost every other link.

## Tests

`reconnect.test.ts`; `clients/typescript_tunnel_slow_link.py`.

## Cost

If two nodes fall silent in a row under load, a browser leaves the second after 4 s instead of 2 s.
