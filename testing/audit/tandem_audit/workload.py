"""The clients of a run."""

import asyncio
import contextlib
import dataclasses
import itertools
import random
import time
from asyncio.subprocess import Process
from collections.abc import Callable, Coroutine, Iterator

from .client import MAX_CREDIT, Client
from .command_line import CommitCommand, record_follow_command, start_command, start_typescript
from .connection import Endpoint, stop_task
from .curl_client import commit_with_curl
from .history import ConnectionSample, Follow, History, Submission
from .http_client import HttpClient
from .python_client import PythonClient
from .sockets import sample_connections
from .wire import START_KINDS

PROGRESS_TIMEOUT_SECONDS = 90
MAX_PENDING_COUNT = 60


async def wait_until(description: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not within {PROGRESS_TIMEOUT_SECONDS} s")
        await asyncio.sleep(0.1)


class Workload:
    def __init__(
        self, endpoint: Endpoint, history: History, tasks: asyncio.TaskGroup, seed: int, rate: float
    ) -> None:
        self._endpoint = endpoint
        self._history = history
        self._task_group = tasks
        self._random = random.Random(seed)
        self._rate = rate
        self._load_enabled = asyncio.Event()
        self._load_enabled.set()
        self.prefix = prefix = f"audit/{time.time_ns() // 1000:x}/"
        self.agents = [
            f"{prefix}agent-{index}" + (f"{{k{index % 4}}}" if index % 3 == 0 else "")
            for index in range(24)
        ]
        """Every third one has a placement key."""
        self._counters = [f"{prefix}cursor", f"{prefix}expected-offset"]
        self._trimmed = [f"{prefix}trimmed-{index}" for index in range(2)]
        self._streams = [*self.agents, *self._counters, *self._trimmed]
        self._content_ids = (f"content-{index}" for index in itertools.count())
        self._keyed: list[Submission] = []
        self._clients: dict[Client, asyncio.Task[None]] = {}
        self._generators: list[asyncio.Task[None]] = []
        self._readers: list[asyncio.Task[None]] = []
        self._processes: dict[str, Process] = {}
        self._stalled_client = self._add_client()
        self._follower = self._add_client()
        self._python_client = PythonClient(endpoint, history)
        self._http_client = HttpClient(endpoint, history)
        self._pipelining_clients: list[CommitCommand | PythonClient] = [self._python_client]

    def _add_client(self, endpoint: Endpoint | None = None) -> Client:
        client = Client(endpoint or self._endpoint, self._history)
        self._clients[client] = self._task_group.create_task(client.run())
        return client

    def _crash_client(self, client: Client) -> None:
        self._clients.pop(client).cancel()

    def _start_generator(self, coroutine: Coroutine[None, None, None]) -> None:
        self._generators.append(self._task_group.create_task(coroutine))

    def _create_submission(self, sender: str) -> Submission:
        receiver_count = self._random.choice([0, 1, 1, 1, 1, 2, 5])
        weights = [1 / (rank + 2) for rank in range(len(self.agents))] + [0.1, 0.1, 0.3, 0.3]
        receivers = self._random.choices(self._streams, weights, k=receiver_count)
        streams = [
            stream
            for stream in dict.fromkeys([sender, *receivers])
            for _ in range(self._random.choice([1, 1, 1, 1, 2]))
        ]
        sizes = self._random.choices([0, 40, 2048, 90_000], [5, 70, 25, 0.2], k=len(streams))
        return Submission("", next(self._content_ids), sender, streams, sizes)

    def _create_keyed_submission(self) -> Submission:
        """Returns a new key, a repeat of a key, or a repeat with other content."""
        if not self._keyed or self._random.random() < 0.5:
            submission = self._create_submission(self._random.choice(self.agents))
            submission.key = submission.content_id
            self._keyed.append(submission)
            return submission
        candidates = self._keyed[-self._random.choice([2, 20, len(self._keyed)]) :]
        retry = self._random.choice(candidates).create_retry()
        if self._random.random() < 0.2:
            retry.content_id = next(self._content_ids)
        return retry

    async def _sleep_for_rate(self, share: float) -> None:
        await asyncio.sleep(self._random.expovariate(self._rate * share))
        await self._load_enabled.wait()

    @contextlib.contextmanager
    def suspend_load(self) -> Iterator[None]:
        self._load_enabled.clear()
        yield
        self._load_enabled.set()

    async def start(self) -> None:
        for stream in self._streams:
            now = time.monotonic()
            self._follower.open_follow(Follow(stream, "offset", 0, now, must_reach_tail=True))
            self._follower.open_follow(Follow(stream, "offset", 0, now, record_limit=3))
        self._stalled_client.record_credit = MAX_CREDIT
        self._stalled_client.is_reading = False
        for stream in self.agents[:4] * 8:
            self._stalled_client.open_follow(Follow(stream, "offset", 0, time.monotonic()))
        commit = await start_command(self._endpoint, "commit")
        follow = await start_command(self._endpoint, "follow", "--json", *self.agents)
        typescript_commit = await start_typescript(self._endpoint, "commit")
        typescript_follow = await start_typescript(self._endpoint, "follow", *self.agents)
        self._processes = {
            "tandem commit": commit,
            "tandem follow": follow,
            "TypeScript commit": typescript_commit,
            "TypeScript follow": typescript_follow,
        }
        commit_commands = [
            CommitCommand(commit, self._history, "command-line"),
            CommitCommand(typescript_commit, self._history, "typescript"),
        ]
        self._pipelining_clients += commit_commands
        self._readers = [
            self._task_group.create_task(coroutine)
            for coroutine in (
                *(command.record_results() for command in commit_commands),
                self._python_client.record_follows(self.agents),
                self._http_client.record_follow(self.agents[0]),
                record_follow_command(follow, self.agents, self._history),
                record_follow_command(typescript_follow, self.agents, self._history),
                self._sample_connections(),
            )
        ]
        for client in self._pipelining_clients:
            self._start_generator(self._run_shipped_sender(client))
        self._start_generator(self._run_http_sender())
        self._start_generator(self._run_listings(self._http_client, 0.01))
        self._start_generator(self._run_listings(self._add_client(), 0.1))
        self._start_generator(self._run_reads(self._python_client))
        self._start_generator(self._run_reads(self._http_client))
        self._start_generator(self._run_trimmed_reads(self._python_client))
        self._start_generator(self._run_trimmed_reads(self._http_client))
        self._start_generator(self._run_curl_sender())
        self._start_generator(self._run_short_follows())
        self._start_generator(self._run_follow_changes())
        for stream in self._trimmed:
            self._start_generator(self._run_trims(stream))
        for _ in range(2):
            self._start_generator(self._run_pipelined_sender())
            self._start_generator(self._run_keyed_sender())
            self._start_generator(self._run_stats())
            for stream in self._counters:
                self._start_generator(self._run_conditional_sender(stream))

    async def _run_pipelined_sender(self) -> None:
        client = self._add_client()
        while True:
            await self._sleep_for_rate(0.2 / 3)
            sender = self._random.choice(self.agents)
            for _ in range(self._random.choice([1, 1, 2, 8])):
                if len(client.pending) < MAX_PENDING_COUNT:
                    client.submit(self._create_submission(sender))
            if self._random.random() < 0.01:
                client.reconnect()

    async def _run_keyed_sender(self) -> None:
        client = self._add_client()
        while True:
            await self._sleep_for_rate(0.1)
            if len(client.pending) < MAX_PENDING_COUNT:
                client.submit(self._create_keyed_submission())
            if self._random.random() < 0.02:
                self._crash_client(client)
                unfinished = [commit.submission for commit in client.pending.values()]
                client = self._add_client()
                for old in unfinished:
                    client.submit(old.create_retry())

    async def _run_shipped_sender(self, client: CommitCommand | PythonClient) -> None:
        while True:
            await self._sleep_for_rate(0.15 / 3)
            sender = self._random.choice(self.agents)
            for _ in range(self._random.choice([1, 1, 2, 8])):
                if len(client.pending) < 4 * MAX_PENDING_COUNT:
                    submission = self._create_submission(sender)
                    if self._random.random() < 0.2:
                        submission.key = submission.content_id
                    client.submit(submission)

    async def _run_http_sender(self) -> None:
        while True:
            await self._sleep_for_rate(0.04)
            sender = self._random.choice(self.agents)
            await self._http_client.commit(self._create_submission(sender))

    async def run_http_caller(self, addresses: list[str]) -> None:
        """Reads, and commits to single streams, at `addresses`, until cancelled."""
        endpoint = dataclasses.replace(self._endpoint, addresses=addresses)
        client = HttpClient(endpoint, self._history, f"http/{time.monotonic_ns():x}")
        while True:
            if self._random.random() < 0.3:
                await client.read_last_records(self._random.sample(self.agents, 6))
            sender = self._random.choice(self.agents)
            await client.commit(Submission("", next(self._content_ids), sender, [sender], [0]))

    async def _run_listings(self, client: Client | HttpClient, share: float) -> None:
        while True:
            await self._sleep_for_rate(share)
            # Other partitions may not have published the delivered transaction yet.
            self._follower.record_received.clear()
            await self._follower.record_received.wait()
            await client.list_streams(self.prefix)

    async def _run_reads(self, client: HttpClient | PythonClient) -> None:
        while True:
            await self._sleep_for_rate(0.02)
            count = self._random.choice([1, 3, 12])
            await client.read_last_records(self._random.sample(self.agents, count))

    async def _run_trimmed_reads(self, client: HttpClient | PythonClient) -> None:
        while True:
            await self._sleep_for_rate(0.04)
            await client.read_from_earliest(self._random.sample(self._trimmed, 2))

    async def _run_curl_sender(self) -> None:
        while True:
            await self._sleep_for_rate(0.004)
            await self.send_curl_commits(self._random.choice(self._endpoint.addresses), 5)

    async def send_curl_commits(self, address: str, count: int) -> None:
        senders = self._random.choices(self.agents, k=count)
        submissions = [self._create_submission(sender) for sender in senders]
        await commit_with_curl(self._endpoint, address, submissions, self._history)

    async def _run_short_follows(self) -> None:
        while True:
            await self._sleep_for_rate(0.02)
            await self._python_client.follow_until_caught_up(self._random.choice(self.agents))

    async def _run_conditional_sender(self, stream: str) -> None:
        client = self._add_client()
        expected_value = 0
        while True:
            await self._sleep_for_rate(0.04)
            submission = self._create_submission(stream)
            if stream == self._counters[0]:
                submission.expected_cursor = expected_value
            else:
                submission.expected_offset = expected_value
            finished = client.submit(submission)
            if self._random.random() < 0.3:
                # An append without a condition races with the condition.
                sender = self._random.choice(self.agents)
                client.submit(
                    Submission("", next(self._content_ids), sender, [sender, stream], [0, 0])
                )
            await finished.wait()
            if submission.error == "CONDITION_FAILED":
                expected_value = submission.actual_value
            elif submission.offsets:
                is_cursor = submission.expected_cursor is not None
                expected_value += 1 if is_cursor else submission.streams.count(stream)

    async def _run_stats(self) -> None:
        client = self._add_client()
        while True:
            await self._sleep_for_rate(0.06)
            streams = self._random.sample(self._streams, self._random.choice([1, 3, 27]))
            await client.stat_streams(streams, self._random.random() < 0.6)
            if self._random.random() < 0.02:
                client.reconnect()

    async def _run_trims(self, stream: str) -> None:
        """Trims only what the permanent follow has received, so every record is observed."""
        client = self._add_client()
        state = next(
            state
            for state in self._follower.follows.values()
            if state.follow.stream == stream and state.follow.must_reach_tail
        )
        while True:
            await self._sleep_for_rate(0.012)
            kept_count = self._random.choice([0, 1, 3, 3])
            await client.trim_stream(stream, max(0, (state.next_offset or 0) - kept_count))

    async def _run_follow_changes(self) -> None:
        client = self._add_client()
        while True:
            await asyncio.sleep(self._random.expovariate(6))
            stream = self._random.choice([*self._streams, *self._trimmed * 3])
            start_kind = self._random.choice(START_KINDS)
            if start_kind == "cursor":
                stream = self._counters[0]
            start_value = self._random.randrange(40) if start_kind in ("offset", "last") else 0
            client.open_follow(
                Follow(stream, start_kind, start_value, time.monotonic(), record_limit=60)
            )
            if len(client.follows) > 30:
                client.close_follow(next(iter(client.follows)))
            if self._random.random() < 0.05:
                self._random.choice([client, self._follower]).reconnect()

    def probe_nodes(self, addresses: list[str]) -> None:
        """Probes each node until the load ends, for partitions whose time is not known."""
        for address in addresses:
            self._start_generator(self.probe_node(address))

    async def probe_node(self, address: str) -> None:
        """Sends commits to one node, whatever it answers, until cancelled."""
        client = self._add_client(dataclasses.replace(self._endpoint, addresses=[address]))
        client.obeys_goaway = False
        try:
            while True:
                if client.is_connected() and len(client.pending) < 4 * MAX_PENDING_COUNT:
                    client.submit(self._create_submission(self._random.choice(self.agents)))
                await asyncio.sleep(0.05)
        finally:
            self._crash_client(client)

    async def overload_gateway(self) -> None:
        """Sends a burst far beyond the commit window, and retries it until every key commits."""
        client = self._add_client()
        client.obeys_commit_window = False
        await wait_until("a client connects", client.is_connected)
        submissions = [self._create_submission(sender) for sender in self.agents * 8]
        for submission in submissions:
            submission.key, submission.sizes[0] = submission.content_id, 32_768
        async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
            while submissions:
                for finished in [client.submit(submission) for submission in submissions]:
                    await finished.wait()
                submissions = [each.create_retry() for each in submissions if each.error]
                await asyncio.sleep(0.2)
        self._crash_client(client)

    async def _sample_connections(self) -> None:
        while True:
            for owner, process in self._processes.items():
                sample_time, connections = await sample_connections(process.pid)
                sample = ConnectionSample(sample_time, owner, [each.inode for each in connections])
                self._history.connection_samples.append(sample)
            await asyncio.sleep(0.5)

    async def finish_load(self) -> None:
        """Ends the load and reads every stream, while the stalled follows stay stalled."""
        for generator in self._generators:
            await stop_task(generator)
        await wait_until(
            "every commit has a result",
            lambda: (
                not any(client.pending for client in self._clients)
                and not any(client.pending for client in self._pipelining_clients)
            ),
        )
        # The transactions of crashed clients are resolved by the cluster's own timers.
        await asyncio.sleep(3)
        reader = self._add_client()
        async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
            states = (await reader.stat_streams(self._streams, is_snapshot=False)).states
        self._history.final_states = states
        for state in states:
            if state.first_offset < state.next_offset:
                follow = Follow(state.stream, "earliest", 0, time.monotonic(), must_reach_tail=True)
                reader.open_follow(follow)
        next_offsets = {state.stream: state.next_offset for state in states}
        remaining = {
            follow_id: next_offsets[follow.stream]
            for follow_id, follow in enumerate(self._history.follows)
            if follow.must_reach_tail and next_offsets[follow.stream] > 0
        }
        delivery_count = 0

        def have_follows_reached_tail() -> bool:
            nonlocal delivery_count
            for delivery in self._history.deliveries[delivery_count:]:
                if delivery.offset + 1 == remaining.get(delivery.follow_id):
                    del remaining[delivery.follow_id]
            delivery_count = len(self._history.deliveries)
            return not remaining

        await wait_until("every follow with credit reaches the tail", have_follows_reached_tail)
        self._stalled_client.is_reading = True
        for follow_id, stalled in self._stalled_client.follows.items():
            stalled.follow.must_reach_tail = True
            if next_offsets[stalled.follow.stream] > 0:
                remaining[follow_id] = next_offsets[stalled.follow.stream]
        await wait_until("the stalled client catches up", have_follows_reached_tail)

    async def close(self) -> None:
        for task in [*self._generators, *self._readers, *self._clients.values()]:
            task.cancel()
        await self._python_client.close()
        for process in self._processes.values():
            if process.returncode is None:
                process.kill()
            await process.wait()
