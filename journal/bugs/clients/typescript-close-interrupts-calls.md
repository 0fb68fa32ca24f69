# TypeScript's `close` interrupted `deletePrefix` and `listLags`

The tester of the clients (CL12) found it. 2,488 of 3,000 streams remained.

## Cause

`close` waited only for the single requests that were running.

## Fix

Both calls count as running until they end.

## Tests

`cluster.test.ts`; `clients/typescript_close_interrupts_delete_prefix.py`.

## Cost

None.
