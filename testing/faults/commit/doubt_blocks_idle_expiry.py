"""A transaction in doubt stops the idle expiry of unrelated streams in its available partitions.

Two of five nodes die under two-stream exchanges on agent/. Streams under idle/ (--max-idle 5s) and
aged/ (--max-age 5s) then get one record each. --control ends the exchanges before the nodes die.
"""

import asyncio
import time

from outage_rig import PartialOutage
from rigs.common import log_step
from rigs.loopback import IS_CONTROL, enter_network_namespace, run_scenario

from tandemlog import Transaction

# More than twice the limit plus the default checkpoint interval.
TIMEOUT_SECONDS = 75


async def count_untrimmed(client, names):
    states = await client.stat_many(names)
    return sum(state.first_offset < state.next_offset for state in states.values())


async def run_case():
    outage = PartialOutage()
    client = outage.create_client()
    await client.run_admin_command("retention", {"prefix": "idle/", "max_idle_s": 5})
    await client.run_admin_command("retention", {"prefix": "aged/", "max_age_s": 5})
    idle = await outage.select_available(client, [f"idle/{index}" for index in range(200)])
    aged = await outage.select_available(client, [f"aged/{index}" for index in range(200)])
    await outage.kill_nodes(has_load=not IS_CONTROL)
    await asyncio.gather(*(client.commit(Transaction().append(name, "x")) for name in idle + aged))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (idle_count := await count_untrimmed(client, idle)) + (
        aged_count := await count_untrimmed(client, aged)
    ) and time.monotonic() < deadline:
        await asyncio.sleep(1)
    log_step(f"{aged_count} of {len(aged)} streams under --max-age keep their record")
    assert aged_count == 0, "retention does not run at all"
    return idle_count > 0, f"{idle_count} of {len(idle)} idle streams have not expired"


enter_network_namespace()
run_scenario(run_case)
