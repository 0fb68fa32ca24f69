"""A read of named streams returns no metadata, and so must not fail because of it.

9,000 streams have one short record and 4,000 bytes of metadata each. With --control they have 100
bytes of metadata.
"""

import asyncio

from lead_rig import IS_CONTROL, Cluster, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

NAMES = [f"agent-{index}" for index in range(9000)]


async def scenario():
    cluster = Cluster(1).form_cluster(4)
    metadata = {"prompt": "x" * (100 if IS_CONTROL else 4000)}
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for index in range(0, len(NAMES), 500):
            await asyncio.gather(
                *(
                    client.commit(Transaction().append(name, "hello").set_metadata(name, metadata))
                    for name in NAMES[index : index + 500]
                )
            )
        try:
            record_count = len([record async for record in client.read(NAMES)])
        except TandemError as error:
            return True, f"the read of {len(NAMES)} streams failed with {error.code.name}: {error}"
    return record_count != len(
        NAMES
    ), f"the read of {len(NAMES)} streams had {record_count} records"


run_scenario(scenario)
