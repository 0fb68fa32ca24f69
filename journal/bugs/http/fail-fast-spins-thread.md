# Fail-fast commits in doubt blocked a node's HTTP thread

The tester of the clients and connectors (CN1) found it. After an outage caught commits with `fail_fast=true` in flight, `/live` took 2 to over 10 s until the outage ended.

## Cause

A request stays charged while its client holds its transactions. `CommitCharge` learned of the end by waiting for the transaction again whenever a wait ended, and a fail-fast client ends each wait at once.

## Fix

The next wait starts a second after the last one ended. The tester suggested a listener for the end of a submission. It was not built, because the waits' deadlines are also what drops a transaction that waits for a quota, and a listener would hold its charge for the whole key window.

## Tests

`CommitChargeTest`; `clients/http_fail_fast_spins_thread.py`.

## Cost

The charge of a transaction that outlives its request is released up to 1 s later.
