"""A running prefix follow from a time must deliver each later record, or report its trim.

A Python client, the command and an HTTP event stream follow a prefix from one hour ago. Once they
run, a writer creates 50 streams: one transaction appends two records, and the next one appends a
summary and trims them. There is no fault. With --control the follows start at `earliest`.
"""

import asyncio
import datetime
import json
import re

from lead_rig import (
    FIRST_PORT,
    HTTP_PORT_OFFSET,
    IS_CONTROL,
    TANDEM,
    Cluster,
    run_scenario,
    wait_for,
)

import tandemlog
from tandemlog import Position, Transaction

NAMES = [f"job/{index:03}" for index in range(50)]


class Observer:
    def __init__(self):
        self.records, self.trimmed_streams = set(), set()

    async def collect_python(self, follow):
        while True:
            try:
                async for record in follow:
                    self.records.add((record.stream, record.offset))
                return
            except tandemlog.TandemError as error:
                self.trimmed_streams.add(error.stream)

    async def collect_lines(self, reader):
        while line := (await reader.readline()).decode():
            if "trimmed" in line.lower():
                self.trimmed_streams.update(re.findall(r"job/\d+", line))
            elif '"offset"' in line and '"data"' in line:
                event = json.loads(line[line.index("{") :])
                self.records.add((event["stream"], event["offset"]))

    def count_silent_skips(self):
        return sum(
            (name, 0) not in self.records and name not in self.trimmed_streams for name in NAMES
        )


async def scenario():
    cluster = Cluster(3, java_options="-XX:MaxRAM=600m").form_cluster(6)
    time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=1)
    start = Position.earliest() if IS_CONTROL else Position.time(time)
    start_text = "earliest" if IS_CONTROL else time.strftime("time:%Y-%m-%dT%H:%M:%SZ")
    observers = {name: Observer() for name in ("Python", "command", "HTTP")}
    async with tandemlog.connect(cluster.get_addresses()) as client:
        follow = client.follow_prefix("job/", start)
        command = await asyncio.create_subprocess_exec(
            *(TANDEM, "follow", "--servers", cluster.get_addresses(), "--prefix", "job/"),
            *("--from", start_text, "--json"),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        try:
            reader, writer = await asyncio.open_connection(
                "127.0.0.1", FIRST_PORT + HTTP_PORT_OFFSET
            )
            writer.write(
                f"GET /v1/follow?prefix=job/&from={start_text} HTTP/1.0\r\n"
                f"Host: localhost\r\n\r\n".encode()
            )
            tasks = [  # noqa: F841
                asyncio.create_task(observers["Python"].collect_python(follow)),
                asyncio.create_task(observers["command"].collect_lines(command.stdout)),
                asyncio.create_task(observers["HTTP"].collect_lines(reader)),
            ]

            def has_record(name, offset):
                return all((name, offset) in observer.records for observer in observers.values())

            await client.commit(Transaction().append("job/probe", "probe"))
            assert await wait_for(lambda: has_record("job/probe", 0), 30), "a follow has not opened"
            await asyncio.sleep(2)
            for name in NAMES:
                await client.commit(Transaction().append(name, "step 1").append(name, "step 2"))
                await client.commit(Transaction().append(name, "summary").trim(name, 2))
            assert await wait_for(lambda: all(has_record(name, 2) for name in NAMES), 15), (
                "a summary is missing"
            )
            await asyncio.sleep(1)
        finally:
            command.kill()
        follow.close()
    skips = {name: observer.count_silent_skips() for name, observer in observers.items()}
    reports = {name: len(observer.trimmed_streams) for name, observer in observers.items()}
    return any(
        skips.values()
    ), f"of {len(NAMES)} new streams, {skips} were skipped silently and {reports} reported a trim"


run_scenario(scenario)
