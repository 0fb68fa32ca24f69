#!/usr/bin/env python3
"""The example agents move `position` past an input whose reply was refused, so no successor answers
it.

The agent's token has the grant of docs/operations/setup.md, for names that start with
"agent-". The
second of three inputs comes from "orchestrator-1". A successor with every right then takes over. In
the control, the first token may append to "orchestrator-" too.
"""

import asyncio
import glob
import os
import subprocess
import sys
from pathlib import Path

from rig import IS_CONTROL, Cluster, run_test

from tandemlog import Transaction, connect

sys.path.insert(0, "clients/python/examples")
import agent_host

SECRET = "test-secret-0123456789abcdef0123456789"


async def run_python_agent(address, token, inbox):
    settings = {"group": "hosts", "handler": agent_host.answer_input, "max_attempts": 100}
    async with connect(address, credential=token) as client, client.consume(inbox, **settings):
        await asyncio.sleep(4)


async def run_java_agent(address, token, inbox):
    library_directory = max(glob.glob(".build/*/lib"), key=os.path.getmtime)
    command = [
        os.environ["JAVA_HOME"] + "/bin/java",
        "--enable-native-access=ALL-UNNAMED",
        "-cp",
        library_directory + "/*",
        Path(__file__).with_name("TokenAgentHost.java"),
        address,
        token,
        inbox,
    ]
    await asyncio.to_thread(subprocess.run, command, check=True, timeout=60)


async def count_replies(address, token, language, run_agent):
    inbox = f"agent-{language}"
    senders = [f"agent-a-{language}", f"orchestrator-1-{language}", f"agent-b-{language}"]
    async with connect(address, credential=SECRET) as client:
        for sender in senders:
            await client.commit(Transaction(sender=sender).append(inbox, "question"))
        await run_agent(address, token, inbox)
        await run_agent(address, SECRET, inbox)
        return [(await client.stat(sender)).next_offset for sender in senders]


def test_one_reply_per_input():
    cluster = Cluster(1)
    secret_path = cluster.directory / "secret"
    secret_path.write_text(SECRET)
    os.environ["TANDEM_SECRET_FILE"] = str(secret_path)
    cluster.headers = {"Authorization": f"Bearer {SECRET}"}
    cluster.form_cluster()
    grants = [
        "--allow",
        "append,read,sender:agent-",
        "--allow",
        "append,read,sender:consumer-groups/",
        *(["--allow", "append:orchestrator-"] if IS_CONTROL else []),
    ]
    token = cluster.run_command("token", "create", "agents", *grants).stdout.strip()
    reply_counts = {
        language: asyncio.run(count_replies(cluster.get_addresses(), token, language, run_agent))
        for language, run_agent in (("java", run_java_agent), ("python", run_python_agent))
    }
    return (
        any(counts != [1, 1, 1] for counts in reply_counts.values()),
        f"replies per input after the successor has run: {reply_counts}, expected [1, 1, 1]",
    )


run_test(test_one_reply_per_input)
