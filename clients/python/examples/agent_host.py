"""Runs agents that reply to each input exactly once, with the input in upper case.

Usage: python agent_host.py HOST:PORT[,HOST:PORT...] PREFIX

Each stream with the prefix is an agent's inbox. All hosts with that prefix share the agents.
"""

import asyncio
import gc
import sys

from tandemlog import Record, Transaction, connect

IN_REPLY_TO_HEADER = "in-reply-to"


async def answer_input(record: Record, reply: Transaction) -> None:
    # A reply gets no reply, or two agents would answer each other forever.
    if IN_REPLY_TO_HEADER not in record.headers:
        headers = {IN_REPLY_TO_HEADER: str(record.offset)}
        reply.append(record.sender, record.text.upper(), headers=headers)


async def run_host(servers: str, prefix: str) -> None:
    async with (
        connect(servers) as client,
        # The handler is quick and reads nothing, so waiting inputs can share a transaction.
        client.consume(prefix, group="hosts", handler=answer_input, max_batch_size=100) as member,
    ):
        print("serving", prefix, flush=True)
        await member


if __name__ == "__main__":
    if len(sys.argv) != 3:
        print("usage: agent_host.py HOST:PORT[,HOST:PORT...] PREFIX", file=sys.stderr)
        sys.exit(2)
    # With thousands of inboxes, the default threshold would double the CPU time.
    gc.set_threshold(50_000)
    asyncio.run(run_host(sys.argv[1], sys.argv[2]))
