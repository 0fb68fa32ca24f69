"""Observes the cluster's members through `status`."""

import asyncio
import time
from typing import Any

from .connection import Connection, Endpoint, stop_task
from .history import History, NodeIdSample
from .workload import PROGRESS_TIMEOUT_SECONDS


class MembershipObserver:
    def __init__(self, administrator: Endpoint, history: History) -> None:
        self._administrator = administrator
        self._history = history

    def _record_node_ids(self, status: dict[str, Any], request_time: float) -> None:
        for node in status["nodes"]:
            if node["state"] == "up":
                sample = NodeIdSample(request_time, time.monotonic(), node["address"], node["id"])
                self._history.node_id_samples.append(sample)

    async def wait_until_healthy(self, expected_addresses: list[str] | None = None) -> list[str]:
        """Returns the members' addresses, once all are up."""
        connection = Connection(self._administrator)
        task = asyncio.create_task(connection.run())
        status: dict[str, Any] = {}
        try:
            async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
                while True:
                    request_time = time.monotonic()
                    status = await connection.get_status()
                    addresses = sorted(node["address"] for node in status["nodes"])
                    if (
                        status["healthy"]
                        and all(node["state"] == "up" for node in status["nodes"])
                        and addresses == sorted(expected_addresses or addresses)
                    ):
                        self._record_node_ids(status, request_time)
                        return addresses
                    if status.get("node_id") not in (node["id"] for node in status["nodes"]):
                        # A removed node knows nothing of the cluster's health.
                        connection.reconnect()
                    await asyncio.sleep(0.3)
        except TimeoutError:
            raise TimeoutError(f"the cluster did not become healthy: {status}") from None
        finally:
            await stop_task(task)

    async def watch_health(self) -> None:
        """Raises if the cluster is ever unhealthy for PROGRESS_TIMEOUT_SECONDS."""
        while True:
            await self.wait_until_healthy()
            await asyncio.sleep(1)
