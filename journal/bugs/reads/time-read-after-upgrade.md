# Reads by time omitted records after an upgrade from 0.1.0

The tester of operations (OP2) found it. For up to 20 s, a read from a time had about 1,060 of 1,200 records.

## Cause

A checkpoint of the unconverted state recorded its clock, 0, as the bound on what the store holds. The search by time then skipped the store.

## Fix

The conversion raises that bound to the converted clock.

## Tests

`LegacyEntryTest.searchByTimeUsesTheStoreAfterAConversion` and `operator/time_read_after_upgrade.py`.

## Cost

None.
