"""Records the HTTP API, with the retries that docs/guide/http.md asks of a caller."""

import asyncio
import contextlib
import json
import random
import re
import ssl
import time
import urllib.parse
from collections.abc import AsyncGenerator
from typing import Any

from .connection import Endpoint
from .history import History, Read, Stat, StreamState, Submission
from .json_formats import check_retry_advice, encode_transaction, record_delivery, record_result

HTTP_PORT_OFFSET = 1000
SILENCE_TIMEOUT_SECONDS = 2
RETRY_DELAY_SECONDS = 0.1
COMMIT_TARGET = "/v1/commit"


class HttpClient:
    def __init__(self, endpoint: Endpoint, history: History, name: str = "http") -> None:
        self._name = name
        self._endpoint = endpoint
        self._history = history
        ca_file = endpoint.ca_file
        self._tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._seen_timestamp = 0
        """The highest timestamp of a transaction that a response has shown."""
        self._passed_timestamp = 0
        """The value for `seen_timestamp`, which only hosts other than `_timestamp_host` need."""
        self._timestamp_host = ""
        self._has_timestamp_header = False
        """Releases without that header refuse the parameter."""

    def _raise_passed_timestamp(self, host: str, timestamp: int) -> None:
        if timestamp >= self._passed_timestamp:
            self._passed_timestamp, self._timestamp_host = timestamp, host

    def _raise_seen_timestamp(self, result_or_record: dict[str, Any]) -> None:
        self._seen_timestamp = max(self._seen_timestamp, int(result_or_record.get("timestamp", 0)))

    async def _iterate_lines(
        self, target: str, body: bytes = b"", extra_header: str = ""
    ) -> AsyncGenerator[bytes, None]:
        """Yields a random node's response. Raises OSError or EOFError if it is incomplete."""
        host, _, port = random.choice(self._endpoint.addresses).rpartition(":")
        async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
            reader, writer = await asyncio.open_connection(
                host, int(port) + HTTP_PORT_OFFSET, ssl=self._tls_context
            )
        if target == COMMIT_TARGET and self._has_timestamp_header and host != self._timestamp_host:
            target += f"?seen_timestamp={self._passed_timestamp}"
        try:
            head = f"{'POST' if body else 'GET'} {target} HTTP/1.1\r\nHost: {host}\r\n"
            if self._endpoint.credential:
                head += f"Authorization: Bearer {self._endpoint.credential}\r\n"
            writer.write(f"{head}{extra_header}Content-Length: {len(body)}\r\n\r\n".encode() + body)
            remainder = b""
            async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
                response_head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            if match := re.search(r"\ntandem-timestamp: *(\d+)", response_head):
                self._has_timestamp_header = True
                self._raise_passed_timestamp(host, int(match[1]))
            async for chunk in iterate_chunks(reader, response_head):
                *lines, remainder = (remainder + chunk).split(b"\n")
                for line in lines:
                    yield line
            if remainder:
                yield remainder
        finally:
            writer.transport.abort()

    async def _request_objects(self, target: str, body: bytes = b"") -> list[dict[str, Any]]:
        """Repeats the request until it has a result or an error that is not retryable."""
        while True:
            with contextlib.suppress(OSError, EOFError):
                objects = [json.loads(line) async for line in self._iterate_lines(target, body)]
                if target == COMMIT_TARGET:
                    check_retry_advice(self._history, objects[0], has_key=True)
                if not any(each.get("retryable") for each in objects):
                    for each in objects:
                        self._raise_seen_timestamp(each)
                    return objects
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def commit(self, submission: Submission) -> None:
        submission.key = submission.content_id
        submission.seen_timestamp = self._seen_timestamp
        self._history.add_submission(submission, self._name)
        (result,) = await self._request_objects(COMMIT_TARGET, encode_transaction(submission))
        record_result(self._history, submission, result)

    async def read_last_records(self, streams: list[str]) -> None:
        start_time = time.monotonic()
        request = json.dumps({"streams": streams, "from": "last:1"}).encode()
        records = await self._request_objects("/v1/read", request)
        if any("error" in each for each in records):
            raise RuntimeError(f"an HTTP read failed: {records[-1]}")
        last_records = {
            each["stream"]: (each["offset"], int(each["timestamp"])) for each in records
        }
        self._history.add_read(start_time, streams, last_records)

    async def list_streams(self, prefix: str) -> None:
        start_time = time.monotonic()
        entries = await self._request_objects(f"/v1/streams?prefix={prefix}")
        states = [
            StreamState(each["stream"], each["first_offset"], each["next_offset"], 0)
            for each in entries
        ]
        self._history.listings.append(Stat(start_time, time.monotonic(), None, states))

    async def read_from_earliest(self, streams: list[str]) -> None:
        read = Read("http", time.monotonic(), {stream: [] for stream in streams})
        request = json.dumps({"streams": streams}).encode()
        try:
            async for line in self._iterate_lines("/v1/read", request):
                record = json.loads(line)
                if "error" in record:
                    read.error = record["error"]
                else:
                    read.add_record(record["stream"], record["offset"], int(record["timestamp"]))
        except (OSError, EOFError):
            read.error = read.error or "UNAVAILABLE"
        self._history.finish_read(read)

    async def record_follow(self, stream: str) -> None:
        """Resumes as an EventSource does: from the id of the last complete event."""
        follow_id = self._history.add_permanent_follows([stream])[stream]
        target = "/v1/follow?" + urllib.parse.urlencode({"stream": stream, "from": 0})
        header = ""
        while True:
            fields: dict[str, str] = {}
            with contextlib.suppress(OSError, EOFError):
                async for line in self._iterate_lines(target, extra_header=header):
                    if line:
                        name, _, value = line.decode().partition(":")
                        fields[name] = value.strip()
                        continue
                    if fields.get("event") == "record":
                        record = json.loads(fields["data"])
                        record_delivery(self._history, follow_id, record)
                        self._raise_seen_timestamp(record)
                        self._raise_passed_timestamp("", int(record["timestamp"]))
                    elif fields.get("event") == "ended":
                        raise RuntimeError(f"an HTTP follow ended: {fields}")
                    if "id" in fields:
                        header = f"Last-Event-ID: {fields['id']}\r\n"
                    fields = {}
            self._history.follows[follow_id].resume_count += 1
            await asyncio.sleep(RETRY_DELAY_SECONDS)


async def iterate_chunks(reader: asyncio.StreamReader, head: str) -> AsyncGenerator[bytes, None]:
    """Yields the body of the response whose status line and headers are the lowercase `head`."""
    async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
        _, has_length, rest = head.partition("content-length:")
        chunk = await reader.readexactly(int(rest.split()[0])) if has_length else b""
    yield chunk
    while not has_length:
        async with asyncio.timeout(SILENCE_TIMEOUT_SECONDS):
            length = int(await reader.readuntil(b"\r\n"), 16)
            chunk = (await reader.readexactly(length + 2))[:-2]
        if length == 0:
            return
        yield chunk
