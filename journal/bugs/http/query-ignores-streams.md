# A read ignored the parameter streams

An independent tester (a model) found it. `?streams=b&stream=a` returned 200 without stream b.

## Cause

`stream` is stored under the name `streams`, and overwrote it.

## Fix

`streams` in a query is an error that names `stream`.

## Tests

`RequestTest.queryWithStreamsIsRefusedInAnyOrder`; `leads/read_ignores_parameter.py`.

## Cost

None.
