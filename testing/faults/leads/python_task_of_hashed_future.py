"""A task of a commit's future must return the result, also if the future is then gathered.

--control gathers the task instead of the future.
"""

import asyncio

import rig

import tandemlog


async def run_task(servers):
    async with tandemlog.connect(servers) as client:
        future = client.commit(tandemlog.Transaction().append("agent-1", "record"))
        task = asyncio.create_task(future)
        await asyncio.gather(task if rig.IS_CONTROL else future)
        outcome = (await asyncio.gather(task, return_exceptions=True))[0]
        texts = [record.text async for record in client.read("agent-1")]
        return isinstance(outcome, Exception), f"the task gave {outcome!r}; the stream has {texts}"


rig.run_scenario(lambda: asyncio.run(run_task(rig.Cluster(1).initialize().get_addresses())))
