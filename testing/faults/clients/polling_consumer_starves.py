"""A consumer that drains a follow without blocking every 2 s never gets a record.

--control polls every 0.5 s.
"""

import asyncio
import subprocess

import rig

import tandemlog

RECORD_COUNT = 10
INTERVAL_SECONDS = 0.5 if rig.IS_CONTROL else 2


async def poll_in_python(servers):
    async with tandemlog.connect(servers) as client:
        for index in range(RECORD_COUNT):
            await client.commit(tandemlog.Transaction().append("python-inbox", f"input {index}"))
        received_count = 0
        # A client's only follow is never rewound, so there is a second, idle one.
        with client.follow("python-inbox") as records, client.follow("idle"):
            for _ in range(10):
                await asyncio.sleep(INTERVAL_SECONDS)
                try:
                    async with asyncio.timeout(0):
                        async for _ in records:
                            received_count += 1
                except TimeoutError:
                    pass
        print("python:", client.statistics)
        return received_count


def run_polling_consumers():
    servers = rig.Cluster(1).initialize().get_addresses()
    command = rig.get_java_command(
        rig.SCRIPT_DIRECTORY / "PollingIterator.java", servers, int(INTERVAL_SECONDS * 1000)
    )
    java = rig.start_process(command, stdout=subprocess.PIPE)
    python_count = asyncio.run(poll_in_python(servers))
    java_count = int(java.communicate(timeout=90)[0])
    return min(java_count, python_count) < RECORD_COUNT, (
        f"after 10 polls {INTERVAL_SECONDS} s apart, Java had {java_count} and Python"
        f" {python_count} of {RECORD_COUNT} acknowledged records"
    )


rig.run_scenario(run_polling_consumers)
