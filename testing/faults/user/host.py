"""A host of the group "hosts". Its handler replies only once the file GATE_FILE exists.

Usage: host.py SERVERS GATE_FILE [CA_FILE TOKEN]
"""

import asyncio
import logging
import os
import sys

sys.path.insert(0, "clients/python/src")
import tandemlog


async def answer_input(record, reply):
    while not os.path.exists(sys.argv[2]):
        await asyncio.sleep(0.05)
    reply.append(record.sender, record.text)


async def run_host():
    settings = dict(zip(("tls", "credential"), sys.argv[3:], strict=False))
    settings.setdefault("credential", os.environ.get("TEST_SECRET", ""))
    async with tandemlog.connect(sys.argv[1], **settings) as client:
        member = client.consume("inbox/", group="hosts", handler=answer_input)
        await member.wait_joined()
        print("joined", flush=True)
        await member


logging.basicConfig(level=logging.WARNING)
asyncio.run(run_host())
