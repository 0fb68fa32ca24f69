"""Runs agents in one Python process against a new local cluster, kills nodes, checks every record.

Each agent is a task with its own follow; the other streams share one follow set. The load is open
loop, with Poisson arrivals, and latency counts from the intended send time. The exit code is 1 if
a record is wrong or missing.
"""

import argparse
import asyncio
import gc
import json
import random
import resource
import signal
import sys
import tempfile
import time
from array import array
from functools import partial
from pathlib import Path

from exchange_checker import ExchangeChecker
from local_cluster import LocalCluster
from tandemlog import Client, CommitResult, Follow, FollowSet, connect

_DRAIN_TIMEOUT_SECONDS = 90
# A sender that is behind schedule still lets the event loop read results and records.
_MAX_BATCH_SECONDS = 0.02


class AgentLoad:
    def __init__(self, client: Client, agent_count: int, stream_count: int, seed: int) -> None:
        self.streams = [f"load-{seed}-{index}" for index in range(stream_count)]
        self.checker = ExchangeChecker(self.streams, seed)
        self.acknowledgement_latencies = array("d")
        self.delivery_latencies = array("d")
        self._client = client
        self._agents = self.streams[:agent_count]
        self._random = random.Random(seed)
        self._send_times = array("d")
        self._consumers: list[asyncio.Task[None]] = []
        self._follows: list[Follow | FollowSet] = []

    async def open_follows(self) -> None:
        self._follows += [self._client.follow(agent) for agent in self._agents]
        self._follows.append(self._client.follow_many(self.streams[len(self._agents) :]))
        self._consumers = [asyncio.create_task(self._consume(follow)) for follow in self._follows]
        for follow in self._follows:
            await follow.wait_opened()

    async def send_exchanges(self, rate: float, duration: float) -> None:
        send_time = time.monotonic()
        end_time = send_time + duration
        while send_time < end_time:
            now = time.monotonic()
            await asyncio.sleep(0 if send_time < now - _MAX_BATCH_SECONDS else 0.001)
            batch_end_time = min(end_time, time.monotonic(), send_time + _MAX_BATCH_SECONDS)
            while send_time < batch_end_time:
                await self._client.wait_writable()
                self._send_exchange(send_time)
                send_time += self._random.expovariate(rate)

    async def wait_drained(self) -> None:
        deadline = time.monotonic() + _DRAIN_TIMEOUT_SECONDS
        while not self.checker.is_drained() and time.monotonic() < deadline:
            await asyncio.sleep(0.01)

    async def check_records(self) -> None:
        """Closes the follows, reads every stream again, and checks the whole history."""
        for follow in self._follows:
            follow.close()
        await asyncio.gather(*self._consumers)
        stored_count = 0
        async for record in self._client.read(self.streams):
            self.checker.check_stored_record(record)
            stored_count += 1
        self.checker.check_history(await self._client.stat_many(self.streams), stored_count)

    def _send_exchange(self, send_time: float) -> None:
        # Squaring the uniform draw makes the first agents and streams far busier than the last.
        sender = self._agents[int(self._random.random() ** 2 * len(self._agents))]
        receiver = self.streams[int(self._random.random() ** 2 * len(self.streams))]
        on_result = partial(self._on_result, len(self._send_times))
        self._send_times.append(send_time)
        exchange = self.checker.create_exchange(sender, receiver)
        self._client.commit(exchange).add_done_callback(on_result)

    def _on_result(self, exchange_index: int, future: asyncio.Future[CommitResult]) -> None:
        if error := future.exception():
            self.checker.violations.append(f"exchange {exchange_index} failed: {error}")
        else:
            self.checker.on_acknowledged(exchange_index, future.result())
            latency = time.monotonic() - self._send_times[exchange_index]
            self.acknowledgement_latencies.append(latency)

    async def _consume(self, follow: Follow | FollowSet) -> None:
        async for record in follow:
            exchange_index, is_result = divmod(self.checker.on_delivered(record), 2)
            if is_result:
                self.delivery_latencies.append(time.monotonic() - self._send_times[exchange_index])


async def kill_nodes(cluster: LocalCluster, client: Client, count: int, duration: float) -> None:
    """Kills and restarts the client's gateway and another node in turn, evenly over `duration`."""
    start_time = time.monotonic()
    for index in range(count):
        await asyncio.sleep(start_time + duration * (index + 1) / (count + 1) - time.monotonic())
        await client.wait_connected()
        is_gateway = index % 2 == 0
        address = next(
            address
            for address in cluster.addresses
            if (address == client.gateway_address) == is_gateway
        )
        print(f"killing {address} ({is_gateway=})", file=sys.stderr)
        cluster.send_signal(address, signal.SIGKILL)
        await asyncio.sleep(2)
        await asyncio.to_thread(cluster.start_nodes)


def summarize_latencies(latencies: "array[float]") -> dict[str, float]:
    ordered = sorted(latencies) or [0]
    quantiles = {"p50": 0.5, "p99": 0.99, "max": 1}
    return {
        name: round(1000 * ordered[int(quantile * (len(ordered) - 1))], 1)
        for name, quantile in quantiles.items()
    }


async def run_benchmark(cluster: LocalCluster, options: argparse.Namespace) -> bool:
    async with connect(cluster.addresses) as client:
        load = AgentLoad(client, options.agents, options.streams, options.seed)
        open_time = time.monotonic()
        await load.open_follows()
        if not options.default_gc:
            gc.freeze()
            gc.set_threshold(50_000)
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        faults = asyncio.create_task(kill_nodes(cluster, client, options.kills, options.duration))
        await load.send_exchanges(options.rate, options.duration)
        await load.wait_drained()
        seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time
        await faults
        print("reading every record again", file=sys.stderr)
        await load.check_records()
        checker = load.checker
        report = {
            "open_follows_s": round(start_time - open_time, 2),
            "exchanges": checker.exchange_count,
            "committed_per_s": round(checker.acknowledged_count / seconds),
            "client_cpu_us_per_exchange": round(1e6 * cpu_seconds / checker.exchange_count),
            "client_rss_mib_max": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10,
            "ack_ms": summarize_latencies(load.acknowledgement_latencies),
            "delivery_ms": summarize_latencies(load.delivery_latencies),
            "reconnects": client.statistics.reconnects,
            "rewinds": client.statistics.rewinds,
            "violations": len(checker.violations),
            "first_violations": checker.violations[:10],
        }
    print(json.dumps(report))
    return not checker.violations


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=6250)
    parser.add_argument("--streams", type=int, default=40_000, help="followed; includes agents")
    parser.add_argument("--rate", type=float, default=5500, help="exchanges per second")
    parser.add_argument("--duration", type=float, default=45, help="seconds")
    parser.add_argument("--kills", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--default-gc", action="store_true", help="do not tune the collector")
    parser.add_argument("--server-cpus", help="for example 0-5")
    options = parser.parse_args()
    if not (0 < options.agents <= options.streams and options.rate > 0 and options.duration > 0):
        parser.error("expected 0 < --agents <= --streams, and a positive --rate and --duration")
    # The nodes are detached, so only an exception that leaves the block below stops them.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster_options = ["--cpus", options.server_cpus] if options.server_cpus else []
    with (
        tempfile.TemporaryDirectory(prefix="tandem-python-") as directory,
        LocalCluster(Path(directory), 3, cluster_options) as cluster,
    ):
        return 0 if asyncio.run(run_benchmark(cluster, options)) else 1


if __name__ == "__main__":
    sys.exit(main())
