"""Observes the cluster's members through `status`."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

from .connection import Connection, Endpoint, stop_task
from .history import History, NodeIdSample
from .workload import PROGRESS_TIMEOUT_SECONDS


def list_addresses(status: dict[str, Any]) -> list[str]:
    return sorted(node["address"] for node in status["nodes"])


class MembershipObserver:
    def __init__(self, administrator: Endpoint, history: History) -> None:
        self._administrator = administrator
        self._history = history

    def _record_node_ids(self, status: dict[str, Any], request_time: float) -> None:
        for node in status["nodes"]:
            if node["state"] == "up":
                sample = NodeIdSample(request_time, time.monotonic(), node["address"], node["id"])
                self._history.node_id_samples.append(sample)

    async def _wait_for_status(
        self, description: str, is_expected: Callable[[dict[str, Any], float], bool]
    ) -> tuple[dict[str, Any], float]:
        """Returns the first status that `is_expected` accepts, and the time of its request."""
        connection = Connection(self._administrator)
        task = asyncio.create_task(connection.run())
        status: dict[str, Any] = {}
        try:
            async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
                while True:
                    request_time = time.monotonic()
                    status = await connection.get_status()
                    if is_expected(status, request_time):
                        return status, request_time
                    if status.get("node_id") not in (node["id"] for node in status["nodes"]):
                        # A removed node knows nothing of the cluster's health.
                        connection.reconnect()
                    await asyncio.sleep(0.3)
        except TimeoutError:
            raise TimeoutError(f"{description}: {status}") from None
        finally:
            await stop_task(task)

    async def wait_until_healthy(self, expected_addresses: list[str] | None = None) -> list[str]:
        """Returns the members' addresses, once all are up."""

        def is_healthy(status: dict[str, Any], _: float) -> bool:
            addresses = list_addresses(status)
            return (
                status["healthy"]
                and all(node["state"] == "up" for node in status["nodes"])
                and addresses == sorted(expected_addresses or addresses)
            )

        status, request_time = await self._wait_for_status(
            "the cluster did not become healthy", is_healthy
        )
        self._record_node_ids(status, request_time)
        return list_addresses(status)

    async def get_status(self) -> dict[str, Any]:
        status, _ = await self._wait_for_status(
            "no status lists the partitions", lambda status, _: bool(status.get("partitions"))
        )
        return status

    async def wait_until_verified(self, address: str) -> None:
        """Returns once the node has completed a scrub that began after this call."""
        start_time = time.monotonic()

        def is_verified(status: dict[str, Any], request_time: float) -> bool:
            return any(
                node["address"] == address
                and node["scrub"]["state"] == "verified"
                and request_time - node["scrub"]["verified_age_ms"] / 1000 > start_time
                for node in status["nodes"]
            )

        await self._wait_for_status(f"{address} completed no scrub", is_verified)

    async def watch_health(self) -> None:
        """Raises if the cluster is ever unhealthy for PROGRESS_TIMEOUT_SECONDS."""
        while True:
            await self.wait_until_healthy()
            await asyncio.sleep(1)
