# A task of a hashed commit future raised although the record was stored

An independent tester (a model) found it. `create_task` raised `TypeError` for a future that was in a set. If the future was
hashed afterwards, the task raised `AttributeError`.

## Cause

The future [stops being a coroutine when it is hashed](python-misuse.md), so that `asyncio.wait` accepts it. It lost `send` then,
and never changed back.

## Fix

The hashed future keeps `send` and `throw`. It becomes a coroutine again when `asyncio.iscoroutine` inspects it for any caller but
`asyncio.wait`, until its task first runs.

## Tests

`test_task_accepts_a_commit_that_is_hashed_before_or_after`; `seeds/python_create_task.py` and
`leads/python_task_of_hashed_future.py`.

## Cost

It inspects two stack frames, and so depends on CPython's asyncio.

## Limits and wrong guesses

A plain future would make every `create_task` raise after the submission. One order remains: if a future is put into a set, made a
task, and that same set is passed to `asyncio.wait` before the task has run, `wait` raises `TypeError`. `iscoroutine` then answers
from its cache, and calls nothing of the future.
