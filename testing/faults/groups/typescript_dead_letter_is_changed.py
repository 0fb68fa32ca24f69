"""A TypeScript host passes one mutable record to all attempts, and makes the dead letter from it.

The handler removes a header and overwrites the data in place, and then fails. The dead letter must
have the stored input's data and headers. --control only fails.
"""

from group_rig import (
    DEAD_LETTERS,
    IS_CONTROL,
    Cluster,
    Host,
    read_dead_letters,
    run_scenario,
    wait_for,
)

import tandemlog

DATA = ("fail" if IS_CONTROL else "edit") + " 0 payload"


async def run_case():
    cluster = Cluster(3).form_cluster(6)
    await Host(cluster, "typescript").wait_joined()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await client.commit(
            tandemlog.Transaction().append("inbox/a", DATA, headers={"route": "billing"})
        )
        assert await wait_for(lambda: read_dead_letters(client), 30), "no dead letter"
        [letter] = [record async for record in client.read(DEAD_LETTERS)]
    route = letter.headers.get("route")
    return (letter.text, route) != (DATA, "billing"), (
        f"the input has {DATA!r} and route='billing'; its dead letter has {letter.text!r}"
        f" and route={route!r}"
    )


run_scenario(run_case)
