# Reads and lags failed because of metadata

The testers of clients (CL11), limits (LI7) and leads (LD10) found it. With about 9,000 streams of 4 KB of metadata, these calls always got `LIMIT_EXCEEDED`.

## Cause

The result of a `STAT` had every cursor and all metadata, although the calls return neither.

## Fix

A read names the cursors that it needs, and the gateway drops the rest as each state arrives. Halving the page, which was suggested, would not help a read by names. Java's `read` does return the states, so it is unchanged, and the commands and HTTP use `readRecords`.

## Tests

`PrefixSnapshotTest.metadataCannotMakeACallFailThatDoesNotReturnIt`, `clients/prefix_read_fails_with_metadata.py`, `limits/prefix_commands_refused.py` and `leads/named_read_fails_with_metadata.py`.

## Cost

None. Leaders still send whole states to the gateway, so that no message changes.
