# TypeScript sent its credential in plaintext with `tls: false`

The tester of the clients (CL2) found it, in 4 of 4 runs.

## Cause

The guard tested `tls !== undefined`, and the socket tested its truth.

## Fix

`connect` refuses a `tls` that is not an object, so both tests agree.

## Tests

`arguments.test.ts`; `clients/typescript_falsy_tls_sends_credential.py`.

## Cost

None.
