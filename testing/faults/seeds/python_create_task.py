#!/usr/bin/env python3
"""A task of a commit's future fails if the future is hashed, although the record is
written.

--wait puts the future into a set, creates its task, and at once passes the set to `asyncio.wait`.
--control keeps the future in a list instead of a set.
"""

import asyncio
import sys

from rig import IS_CONTROL, Cluster, log_step, run_scenario

import tandemlog


def track_future(future):
    return [future] if IS_CONTROL else {future}


async def create_task_after_hash(future):
    track_future(future)
    await asyncio.create_task(future)


async def create_task_before_hash(future):
    task = asyncio.create_task(future)
    track_future(future)
    await task


async def create_group_task_before_hash(future):
    async with asyncio.TaskGroup() as group:
        group.create_task(future)
        track_future(future)


async def wait_before_task_runs(future):
    futures = track_future(future)
    task = asyncio.create_task(future)
    await asyncio.wait(futures)
    await task


CASES = (
    (wait_before_task_runs,)
    if "--wait" in sys.argv
    else (create_task_after_hash, create_task_before_hash, create_group_task_before_hash)
)


async def collect_errors(address):
    errors = {}
    async with tandemlog.connect(address) as client:
        for case in CASES:
            try:
                await case(client.commit(tandemlog.Transaction().append(case.__name__, "record")))
            except Exception as error:
                errors[case.__name__] = error
        await asyncio.sleep(2)
    return errors


def stage_hashed_future():
    cluster = Cluster().form_cluster(1)
    errors = asyncio.run(collect_errors(cluster.get_addresses(0)))
    records = cluster.read_records(0, [case.__name__ for case in CASES])
    assert len(records) == len(CASES), records
    for name, error in errors.items():
        log_step(f"{name} raised {error!r}, and its record is stored")
    return errors, f"{len(errors)} of {len(CASES)} cases raised although the record was written"


run_scenario(stage_hashed_future)
