# A task of a hashed commit future raised although the record was stored

An independent tester (a model) found it. `create_task` raised `TypeError` for a future that was in a set. If the future was
hashed afterwards, the task raised `AttributeError`.

## Cause

The future [stops being a coroutine when it is hashed](../../decisions/python-misuse.md), so that `asyncio.wait` accepts it. It lost `send` then,
and never changed back.

## Fix

The hashed future keeps `send` and `throw`. It claims to be a coroutine when `asyncio.iscoroutine` inspects it for any caller but
`asyncio.wait`. That function caches its answer by type, so the type has another hash while `wait` asks.

## Tests

`test_task_accepts_a_commit_that_is_hashed_before_or_after`, `test_wait_accepts_a_hashed_commit_whose_task_has_not_run`; `seeds/python_create_task.py` and
`leads/python_task_of_hashed_future.py`.

## Cost

It inspects two stack frames, and so depends on CPython's asyncio.

## Wrong guesses

A plain future would make every `create_task` raise after the submission. The first fix changed the type back until the task first ran. That
left one order: if a future was put into a set, made a task, and that set was passed to `asyncio.wait` at once, `wait` raised `TypeError`.
`iscoroutine` then answered from its cache and called nothing of the future, which looked unfixable. The lookup does call the metaclass.
