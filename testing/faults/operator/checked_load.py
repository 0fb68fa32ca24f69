"""Keyed exchanges over HTTP, and a check of the streams against their results."""

import collections
import itertools
import random
import threading
import time

from rig import wait_until

STREAMS = [f"keep-{index}" for index in range(40)]
# Frequent checkpoints and small segments, so that cleaning and snapshots occur within seconds.
STORAGE_OPTIONS = ["--checkpoint-interval", "1s", "--segment-size", "1MiB"]


def create_transaction(number):
    generator = random.Random(number)
    data = f"{number}:{generator.randbytes(40).hex()}"
    appends = [{"stream": stream, "data": data} for stream in generator.sample(STREAMS, 2)]
    appends.append({"stream": f"expire-{number % 8}", "data": data * 100})
    return {"idempotency_key": str(number), "appends": appends}


def set_retention(servers, nodes):
    arguments = ["retention", "set", "--prefix", "expire-", "--max-stream-bytes", "100KiB"]
    assert servers.run_command(nodes, *arguments).returncode == 0, "retention set failed"


class CheckedLoad:
    def __init__(self, servers, nodes):
        self.servers, self.nodes = servers, nodes
        self.numbers = itertools.count()
        self.offsets, self.seen_records = {}, {}
        self.stop_event, self.threads = threading.Event(), []

    def start_writers(self):
        self.stop_event.clear()
        self.threads = [threading.Thread(target=self.run_writer, daemon=True) for _ in range(3)]
        for thread in self.threads:
            thread.start()

    def stop_writers(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def commit_numbers(self, numbers, seconds):
        transactions = list(map(create_transaction, numbers))
        results = self.servers.commit_transactions(random.choice(self.nodes), transactions, seconds)
        pairs = zip(numbers, results, strict=False)
        return {number: result for number, result in pairs if result["status"] == "committed"}

    def run_writer(self):
        while not self.stop_event.is_set():
            results = self.commit_numbers(list(itertools.islice(self.numbers, 15)), 3)
            self.offsets.update({number: result["offsets"] for number, result in results.items()})
            time.sleep(0.03 if results else 0.2)

    def find_violations(self):
        """Returns the count of each kind of violation. The writers must be stopped."""
        streams = STREAMS + [f"expire-{index}" for index in range(8)]
        records = wait_until(
            lambda: self.servers.read_records(random.choice(self.nodes), streams, 30), 40
        )
        if not records:
            return {"unreadable": 1}
        counts, copies = collections.Counter(), collections.defaultdict(list)
        for (stream, offset), data in records.items():
            number = int(data.split(":")[0])
            appends = create_transaction(number)["appends"]
            counts["wrong content"] += {"stream": stream, "data": data} not in appends
            if stream.startswith("keep-"):
                copies[number].append(stream)
                counts["gap"] += offset > 0 and (stream, offset - 1) not in records
                self.seen_records.setdefault((stream, offset), data)
        for names in copies.values():
            counts["partial or duplicate"] += len(names) != 2 or names[0] == names[1]
        for number, offsets in self.offsets.items():
            appends = create_transaction(number)["appends"][:2]
            for append, offset in zip(appends, offsets, strict=False):
                counts["lost"] += records.get((append["stream"], offset)) != append["data"]
        counts["changed"] = sum(records.get(key) != data for key, data in self.seen_records.items())
        numbers = list(self.offsets)
        sample = {*numbers[-50:], *random.sample(numbers, min(50, len(numbers)))}
        for number, result in self.commit_numbers(list(sample), 20).items():
            counts["forgotten key"] += result["offsets"] != self.offsets[number]
        return dict(+counts)
