"""Checks that the methods of a Python follow raise RuntimeError on another thread.

With --control, the thread calls Client.follow, which has the check.
"""

import asyncio
import sys
from contextlib import suppress

from rig import IS_CONTROL, Cluster, run_scenario

sys.path.insert(0, "clients/python/src")
import tandemlog


async def list_accepted_calls(address):
    async with tandemlog.connect(address) as client:
        follows = client.follow_many(["inbox-1"])
        calls = {
            "FollowSet.add": lambda: follows.add("inbox-2"),
            "FollowSet.remove": lambda: follows.remove("inbox-1"),
            "Follow.close": client.follow("inbox-3").close,
        }
        if IS_CONTROL:
            calls = {"Client.follow": lambda: client.follow("inbox-2")}
        await follows.wait_opened()
        accepted_calls = []
        for name, call in calls.items():
            with suppress(RuntimeError):
                await asyncio.to_thread(call)
                accepted_calls.append(name)
        return accepted_calls


def check_thread_calls():
    cluster = Cluster(1).form_cluster()
    accepted_calls = asyncio.run(list_accepted_calls(cluster.get_addresses()))
    return accepted_calls, f"calls from another thread without RuntimeError: {accepted_calls}"


run_scenario(check_thread_calls)
