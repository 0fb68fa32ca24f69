# `RECORD_DAMAGED` was given for an intact object, and withheld for a truncated one

The tester of outside services (OU13) found it, and also that `status` showed no damaged archived record (OU9).

## Cause

One response decided, a short object counted as an outage, and nothing recorded the damage.

## Fix

A record is damaged only if two responses have the same wrong bytes, or both lack it. Fetches, rewrites and backups report it to `DamagedRecords`, which keeps it in `status` until it is trimmed or intact. Nothing searches the archive for damage that no read has met, and the report does not survive a restart.

## Tests

`ArchiveReadTest`, `outside/wrong_verdict_on_archived_damage.py` and `outside/damaged_object_blocks_backups.py`.

## Cost

One more request after a mismatch.
