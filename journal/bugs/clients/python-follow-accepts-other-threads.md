# Python follows accepted calls from another thread

An independent tester (a model) found it. `add`, `remove` and `close` ran under `asyncio.to_thread`.

## Cause

Only the methods of `Client` checked their caller.

## Fix

The methods and the iteration of an open follow make the same check.

## Tests

`test_follow_refuses_calls_from_another_thread`; `edge/python_follow_from_thread.py`.

## Cost

One check per record.
