"""A Python host that cancels the handler of "slow" once, as a stop button of an agent would."""

import asyncio
import logging
import sys

sys.path.insert(0, "clients/python/src")
import tandemlog

MODE = sys.argv[4].removeprefix("mode=")
stopped_inputs = set()


async def fail_later():
    await asyncio.sleep(0.05)
    raise ValueError("a tool has failed")


async def answer_input(record, reply):
    print("run", record.stream, record.offset, flush=True)
    is_first_attempt = (record.stream, record.offset) not in stopped_inputs
    stopped_inputs.add((record.stream, record.offset))
    if record.text == "tools" and is_first_attempt and MODE == "task-group":
        # Before Python 3.13, this leaves Task.cancelling() at 1.
        async with asyncio.TaskGroup() as tools:
            tools.create_task(fail_later())
    if record.text == "slow" and is_first_attempt:
        call = asyncio.ensure_future(asyncio.sleep(10))
        target = asyncio.current_task() if MODE == "own-task" else call
        asyncio.get_running_loop().call_later(0.2, target.cancel)
        await call
    reply.append(record.sender, "reply")


async def run_host():
    async with tandemlog.connect(sys.argv[1]) as client:
        member = client.consume(sys.argv[2], group=sys.argv[3], handler=answer_input)
        await member.wait_joined()
        print("joined", flush=True)
        await member


logging.basicConfig(level=logging.INFO)
asyncio.run(run_host())
