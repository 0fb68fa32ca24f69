"""The first example of docs/guide/consumer-groups.md calls the model for ever after one exchange.

The script runs that example as it is, and commits the exchange of the README.
--control gives the exchange a sender outside the group's prefix.
"""

import asyncio
import re
import textwrap
from pathlib import Path

from host_rig import IS_CONTROL, Servers, run_scenario

import tandemlog

OBSERVATION_SECONDS = 10
MAX_CALL_COUNT = 10


async def count_model_calls(addresses):
    prompts = []

    async def ask_model(text):
        prompts.append(text)
        return "answer"

    example = re.search(
        r"```python\n(.*?)```", Path("docs/guide/consumer-groups.md").read_text(), re.S
    )
    scope = {"tandemlog": tandemlog, "servers": addresses, "ask_model": ask_model}
    exec("async def run_example():\n" + textwrap.indent(example[1], "    "), scope)
    task = asyncio.create_task(scope["run_example"]())
    async with tandemlog.connect(addresses) as client:
        exchange = tandemlog.Transaction(sender="user" if IS_CONTROL else None)
        await client.commit(exchange.append("agent-1", "receipt").append("agent-2", "result"))
    await asyncio.sleep(OBSERVATION_SECONDS)
    assert not task.done(), task.exception()
    task.cancel()
    return len(prompts)


def run_case():
    servers = Servers()
    servers.form_cluster([0], "--partitions", "2")
    call_count = asyncio.run(count_model_calls(servers.get_address(0)))
    return call_count > MAX_CALL_COUNT, f"one exchange caused {call_count} calls of the model"


run_scenario(run_case)
