"""A host of a consumer group. Usage: host.py SERVERS PREFIX GROUP [NAME=VALUE...]

An input is "COMMAND [NUMBER]": ok, sleep MILLISECONDS, block MILLISECONDS (which does not yield
to the event loop), steps MILLISECONDS (three such blocks), read N (the stream context-N), fail,
exit MILLISECONDS, quit (which runs the cleanup), hang or reply BYTES.
The option second=PREFIX also runs the group "second".
Each reply goes to the input's sender, with the header input="STREAM OFFSET".
It prints "joined", and "run STREAM OFFSET" for each call of the handler. SIGTERM closes it.
"""

import asyncio
import functools
import gc
import logging
import os
import signal
import sys
import time

sys.path.insert(0, "clients/python/src")
import tandemlog

SERVERS, PREFIX, GROUP = sys.argv[1:4]
OPTIONS = dict(argument.split("=", 1) for argument in sys.argv[4:])
RANDOM_BYTES = os.urandom(4 << 20)


async def answer_input(client, record, reply):
    print("run", record.stream, record.offset, flush=True)
    command, number, *_ = [*record.data[:40].decode(errors="replace").split(" "), "0"]
    if command == "sleep":
        await asyncio.sleep(int(number) / 1000)
    elif command == "block":
        time.sleep(int(number) / 1000)
    elif command == "steps":
        for _ in range(3):
            time.sleep(int(number) / 1000)
            await asyncio.sleep(0.2)
    elif command == "quit":
        sys.exit(2)
    elif command == "read":
        async for _ in client.read(f"context-{number}"):
            pass
    elif command == "fail":
        raise ValueError("the input is invalid")
    elif command == "exit":
        await asyncio.sleep(int(number) / 1000)
        os._exit(9)
    elif command == "hang":
        await asyncio.Event().wait()
    data = RANDOM_BYTES[: int(number)] if command == "reply" else b""
    reply.append(record.sender, data, headers={"input": f"{record.stream} {record.offset}"})


async def run_host():
    async with tandemlog.connect(SERVERS, credential=OPTIONS.get("token", "")) as client:
        member = client.consume(
            PREFIX,
            group=GROUP,
            handler=functools.partial(answer_input, client),
            max_batch_size=int(OPTIONS.get("batch", 1)),
            max_attempts=int(OPTIONS.get("attempts", 5)),
        )
        if "second" in OPTIONS:
            handler = functools.partial(answer_input, client)
            client.consume(OPTIONS["second"], group="second", handler=handler)
        asyncio.get_running_loop().add_signal_handler(
            signal.SIGTERM, lambda: asyncio.ensure_future(member.close())
        )
        await member.wait_joined()
        print("joined", flush=True)
        await member


logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(levelname)s %(message)s")
gc.set_threshold(50_000)
asyncio.run(run_host())
