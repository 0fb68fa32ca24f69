# A replaced example agent took its inbox back

The simulator found it: after a suspend of all machines, a host that had been replaced wrote replies again.

## Cause

The host's renewal of its epoch ended as `EXPIRED`. It could not tell whether the new epoch was its own or a successor's, so it claimed the
inbox like a new host.

## Fix

Each claim also sets the cursor `claim` to a value of its own. After `EXPIRED` the host repeats the same claim. If that fails, a transaction
that checks both cursors tells it whose claim took effect.

## Tests

`test_example_keeps_an_inbox_only_if_its_expired_renewal_committed` covers the Python agent. The Java agent has only the simulator's check that
no replaced host writes.

## Cost

Each inbox has one more cursor.
