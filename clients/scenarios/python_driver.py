"""Runs the scenarios' calls on the Python client."""

import asyncio
import json
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "../python/src"))

from tandemlog import Client, Position, TandemError, Transaction

clients, transactions, follows = {}, {}, {}


def get_transaction(fields):
    transaction_id, operations = fields.pop("id"), fields.pop("operations")
    if transaction_id not in transactions:
        transaction = transactions[transaction_id] = Transaction(**fields)
        for operation in operations:
            match operation:
                case {"name": "append", "stream": stream, "text": text}:
                    offset = operation.get("expected_offset")
                    transaction.append(stream, text, expected_offset=offset)
                case {"name": "set_cursor", "stream": stream, "cursor": cursor, "value": value}:
                    transaction.set_cursor(stream, cursor, value)
                case {"name": "remove_cursor", "stream": stream, "cursor": cursor}:
                    transaction.remove_cursor(stream, cursor)
    return transactions[transaction_id]


async def run_call(call):
    client = clients.get(call["client"])
    match call["name"]:
        case "connect":
            client = clients[call["client"]] = Client(
                call["servers"],
                connect_timeout=call["timeout_ms"] / 1000,
                request_timeout=call["timeout_ms"] / 1000,
                silence_timeout=call["silence_timeout_ms"] / 1000,
                credential=call["credential"],
                fail_fast=call["fail_fast"],
                submission_buffer_bytes=call["submission_buffer_bytes"],
                delivery_budget_bytes=call["follow_buffer_bytes"],
            )
            await client.wait_connected()
        case "commit":
            transaction = get_transaction(call["transaction"])
            return (await client.commit(transaction, timeout=call["timeout_ms"] / 1000))._asdict()
        case "discard_failed":
            client.discard_failed(call["stream"])
        case "wait_writable":
            await client.wait_writable()
        case "stat":
            await client.stat(call["stream"])
        case "trim":
            await client.trim(call["stream"], call["offset"])
        case "delete":
            await client.delete(call["stream"])
        case "read":
            start = Position.parse(call["start"])
            records = client.read(call["streams"], start, limit_per_stream=call["limit"])
            return [(record.stream, record.offset) async for record in records]
        case "follow":
            follows[call["follow"]] = client.follow(call["stream"], Position.parse(call["start"]))
        case "take_records":
            records = []
            async for record in follows[call["follow"]]:
                records.append(
                    {"offset": record.offset, "next_position": str(record.next_position)}
                )
                if len(records) == call["count"]:
                    break
            return records
        case "close_follow":
            follows[call["follow"]].close()
        case "close":
            await client.close()
        case "abort":
            await client.abort()
    return None


async def print_outcome(call):
    try:
        outcome = {"result": await run_call(call)}
    except TandemError as error:
        names = ("message", "stream", "condition", "actual_value", "is_outcome_known")
        outcome = {"error": {"code": error.code.name} | {key: getattr(error, key) for key in names}}
    print(json.dumps({"id": call["id"], **outcome}), flush=True)


def exit_on_callback_error(loop, context):
    """Fails the scenarios if a callback of the client has raised."""
    if "future" not in context:
        loop.default_exception_handler(context)
        os._exit(1)


async def main():
    asyncio.get_running_loop().set_exception_handler(exit_on_callback_error)
    lines = asyncio.StreamReader(limit=1 << 26)
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    async with asyncio.TaskGroup() as calls:
        async for line in lines:
            calls.create_task(print_outcome(json.loads(line)))


asyncio.run(main())
