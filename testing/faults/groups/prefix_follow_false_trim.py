"""A prefix follow reports OFFSET_TRIMMED for an expired stream, although it has missed nothing.

job/a has expired before the follow starts. The follower's node is killed, and job/a gets a record
before the follower has reconnected. The follow must yield that record without an error.
--control appends the record without the kill.
"""

import asyncio

from group_rig import FIRST_PORT, IS_CONTROL, Cluster, run_scenario, wait_for

import tandemlog


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await client.commit(tandemlog.Transaction().append("job/a", "old"))
        rule = ["retention", "set", "--prefix", "job/"]
        assert cluster.run_command(*rule, "--max-idle", "2s").returncode == 0

        async def is_expired():
            return (await client.stat("job/a")).first_offset == 1

        assert await wait_for(is_expired, 90), "job/a has not expired"
        assert cluster.run_command(*rule, "--max-idle", "1h").returncode == 0
        await client.stat("job/a")
        await asyncio.sleep(2)
        follow = client.follow_prefix("job/")
        await follow.wait_opened()
        # These two calls block the event loop, so the client reconnects only after the append.
        if not IS_CONTROL:
            cluster.kill_nodes(int(client.gateway_address.split(":")[1]) - FIRST_PORT)
        result = cluster.run_command("append", "job/a", "new")
        assert result.returncode == 0, result.stderr
        try:
            record = await asyncio.wait_for(anext(follow), 30)
        except tandemlog.TandemError as error:
            record = await asyncio.wait_for(anext(follow), 30)
            return True, f"the follow raised {error}; it then yielded offset {record.offset}"
    return False, f"the follow yielded offset {record.offset} without an error"


run_scenario(run_case)
