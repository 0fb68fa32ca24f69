"""Runs one operation for bin/time-interfaces, which describes the arguments and the output."""

import asyncio
import sys
import time
from collections.abc import AsyncIterable

from tandemlog import Client, Position, Record, Transaction, connect


async def count_records(records: AsyncIterable[Record], limit: int = -1) -> int:
    count = 0
    async for record in records:
        count += len(record.data) > 0
        if count == limit:
            break
    return count


async def commit_lines(client: Client, lines: list[str], is_close: bool) -> int:
    results = []
    for line in lines:
        fields, transaction = line.split(" "), Transaction()
        if is_close:
            for stream in fields:
                transaction.close(stream)
        else:
            transaction.append(fields[0], fields[1])
        await client.wait_writable()
        results.append(client.commit(transaction))
    return len([await result for result in results])


async def run_operation(client: Client, lines: list[str]) -> int:
    operation, prefix, start, expected_count = sys.argv[2:]
    match operation:
        case "commit" | "close":
            return await commit_lines(client, lines, operation == "close")
        case "read":
            return await count_records(client.read(lines))
        case "read-prefix":
            return await count_records(client.read_prefix(prefix, Position.parse(start)))
        case "follow":
            return await count_records(client.follow_many(lines), int(expected_count))
        case "follow-prefix":
            return await count_records(client.follow_prefix(prefix), int(expected_count))
        case "lag":
            return sum(lag.lag for lag in await client.list_lags(prefix, "c", limit=1000))
        case "delete-prefix":
            return await client.delete_prefix(prefix)
    raise ValueError(f"unknown operation {operation!r}")


async def main() -> None:
    lines = sys.stdin.read().splitlines()
    async with connect(sys.argv[1], commit_timeout=120) as client:
        start_time = time.perf_counter()
        print(await run_operation(client, lines), time.perf_counter() - start_time)


if __name__ == "__main__":
    asyncio.run(main())
