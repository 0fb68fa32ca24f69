"""Inputs must not vanish without a warning while a healthy host is working on their inbox.

A rule has --max-idle 10s. An inbox gets three inputs, and the handler takes 60 s for the first.
With --control the handler takes 2 s.
"""

import asyncio
import logging

from lead_rig import IS_CONTROL, Cluster, run_scenario

import tandemlog
from tandemlog import Transaction

HANDLER_SECONDS = 2 if IS_CONTROL else 60


class WarningCollector(logging.Handler):
    messages = []  # noqa: RUF012

    def emit(self, record):
        self.messages.append(record.getMessage())


async def answer_input(record, reply):
    await asyncio.sleep(HANDLER_SECONDS if record.offset == 0 else 0)
    reply.append("replies", record.data)


async def scenario():
    logging.getLogger("tandemlog").addHandler(WarningCollector(logging.WARNING))
    cluster = Cluster(1).form_cluster(2)
    result = cluster.run_command("retention", "set", "--prefix", "inbox/", "--max-idle", "10s")
    assert result.returncode == 0, result.stderr
    async with (
        tandemlog.connect(cluster.get_addresses()) as client,
        client.consume("inbox/", group="hosts", handler=answer_input) as member,
    ):
        await member.wait_joined()
        for index in range(3):
            await client.commit(Transaction().append("inbox/1", f"input {index}"))
        await asyncio.sleep(HANDLER_SECONDS + 8)
        reply_count = (await client.stat("replies")).next_offset
        letter_count = (await client.stat("consumer-groups/hosts/dead-letters")).next_offset
    warnings = WarningCollector.messages
    return reply_count + letter_count < 3 and not warnings, (
        f"3 inputs had {reply_count} replies, {letter_count} dead letters and"
        f" {len(warnings)} warnings {warnings or ''}"
    )


run_scenario(scenario)
