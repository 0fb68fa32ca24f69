"""Helpers for the cases in this directory, on top of the rig loopback.py."""

import asyncio
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from loopback import (  # noqa: F401
    FIRST_PORT,
    HTTP_PORT_OFFSET,
    IS_CONTROL,
    TANDEM,
    Cluster,
    get_option,
    get_partition,
    run_scenario,
)
from rigs.common import log_step  # noqa: F401

import tandemlog  # noqa: F401


async def wait_for(predicate, timeout_seconds, interval=0.1):
    """Returns the first true result of `predicate`, which may be async, or else its last result."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        value = predicate()
        value = await value if asyncio.iscoroutine(value) else value
        if value or time.monotonic() > deadline:
            return value
        await asyncio.sleep(interval)
