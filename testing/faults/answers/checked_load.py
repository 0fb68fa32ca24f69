"""Records requests and answers under load and faults, and checks the record.

Each node has its own ext4 file system, so that a power
loss drops every unsynced write and rename. --control injects no fault.
Options: --seconds, --seed, --nodes, --replicas, --faults, --options.
"""

import asyncio
import bisect
import copy
import fcntl
import itertools
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
import traceback
import zlib
from collections import Counter, defaultdict
from types import SimpleNamespace

import netrig
from rig import IS_CONTROL, get_option

from tandemlog import CaughtUp, Client, Ended, Opened, Position, TandemError, Transaction

SECONDS, NODE_COUNT = get_option("--seconds", 60), get_option("--nodes", 3)
FAULTS = get_option("--faults", "power,power,power_all,kill,kill_all,pause,cut,link,stop,drain")
OPTIONS = get_option(
    "--options", "--checkpoint-interval 1s --segment-size 1MiB --cached-streams 20"
).split()
MAX_AGE_SECONDS, MAX_STREAM_BYTES, MAX_RECORD_OVERHEAD_BYTES = 10, 100_000, 60
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
INFINITY = float("inf")
random.seed(get_option("--seed", 1))
history = SimpleNamespace(commits=[], records=[], views=[], follows=[], trims=[], deletes=[])
counts, tags, is_stopping = Counter(), itertools.count(1), asyncio.Event()
streams = [f"{kind}-{index}" for kind in ("keep", "trim", "age", "size") for index in range(10)]
streams += [f"delete-{next(tags)}" for _ in range(4)]
known_offsets, known_cursors = Counter(), Counter()


def create_data(tag, index, size):
    return f"{tag}:{index}:".encode().ljust(size, b"%c" % (97 + tag % 26))


def create_content():
    tag, names = next(tags), random.sample(streams, random.choice([1, 2, 2, 2, 3, 6]))
    content = SimpleNamespace(tag=tag, sender=names[0], appends=[], checks={}, sets={})
    content.key = f"key-{tag}" if random.random() < 0.4 else None
    for name in names:
        if random.random() < 0.1:
            if random.random() < 0.7:
                content.checks[name] = known_cursors[name]
            if name not in content.checks or random.random() < 0.7:
                content.sets[name] = tag
            if random.random() < 0.5:
                continue
        for index in range(random.choice([1, 1, 1, 3])):
            is_checked = index == 0 and random.random() < 0.05
            size = random.choice([40, 200] if name.startswith("keep") else [40, 2000, 2000, 9000])
            content.appends.append((name, size, known_offsets[name] if is_checked else None))
    if random.random() < 0.1:
        content.sender = random.choice(streams[:10])
    return content


async def commit_content(client, content):
    transaction = Transaction(sender=content.sender, idempotency_key=content.key)
    for index, (name, size, offset) in enumerate(content.appends):
        transaction.append(name, create_data(content.tag, index, size), expected_offset=offset)
    for name, value in content.checks.items():
        transaction.expect_cursor(name, "c", value)
    for name, value in content.sets.items():
        transaction.set_cursor(name, "c", value)
    call = SimpleNamespace(content=content, client=id(client), result=None, error=None)
    call.start, call.end = time.monotonic(), INFINITY
    history.commits.append(call)
    try:
        call.result = await client.commit(transaction, timeout=300)
        for (name, _, _), offset in zip(content.appends, call.result.offsets, strict=True):
            known_offsets[name] = max(known_offsets[name], offset + 1)
        for name, value in {} if call.result.is_duplicate else content.sets.items():
            known_cursors[name] = value
        counts["duplicate" if call.result.is_duplicate else "committed"] += 1
    except TandemError as error:
        call.error = (error.code.name, error.stream, error.condition, error.actual_value)
        counts[error.code.name] += 1
    call.end = time.monotonic()


async def run_commits(clients):
    client = random.choice(clients)
    calls = [(client, create_content()) for _ in range(random.choice([1, 1, 5]))]
    for _, content in list(calls):
        content.sender = calls[0][1].sender
        if content.key and random.random() < 0.2:
            calls.append((random.choice(clients), content))
    if history.commits and (earlier := random.choice(history.commits).content).key:
        calls.append((client, earlier))
    await asyncio.gather(*(commit_content(*call) for call in calls))


def add_record(record):
    history.records.append(
        (record.stream, record.offset, record.timestamp, zlib.crc32(record.data), time.monotonic())
    )


def add_view(kind, start, states):
    """`states` maps a stream to (first offset, next offset, is deleted, cursor value)."""
    history.views.append((kind, start, time.monotonic(), states))
    counts[kind] += 1


async def stat_stream(client, name):
    start, state = time.monotonic(), await client.stat(name)
    known_cursors[name] = state.cursors.get("c", 0)
    add_view("stat", start, {name: (*state[:3], known_cursors[name])})


async def read_streams(client, names, position):
    start, offsets = time.monotonic(), defaultdict(list)
    async for record in client.read(names, position):
        add_record(record)
        offsets[record.stream].append(record.offset)
    counts["read_gap"] += sum(v != list(range(v[0], v[-1] + 1)) for v in offsets.values())
    states = {name: (None, 0, None, None) for name in names if name.startswith("keep")}
    states |= {name: (None, values[-1] + 1, None, None) for name, values in offsets.items()}
    add_view("read", start, states)


async def run_request(clients):
    client, name, start = random.choice(clients), random.choice(streams), time.monotonic()
    choice = random.random()
    if choice < 0.35:
        await stat_stream(client, name)
    elif choice < 0.65:
        await read_streams(client, random.sample(streams, 6), Position.last(random.choice([1, 9])))
    elif choice < 0.7:
        page = [summary async for summary in client.list_streams("")]
        counts["unsorted_listing"] += any(a.name >= b.name for a, b in itertools.pairwise(page))
        states = dict.fromkeys(streams[:40], (0, 0, False, None))
        add_view("listing", start, states | {s.name: (*s[1:], False, None) for s in page})
    elif name.startswith("trim"):
        offset = max(0, known_offsets[name] - random.choice([0, 5, 50]))
        history.trims.append(call := [name, offset, start, INFINITY])
        await client.trim(name, offset)
        call[3] = time.monotonic()
    elif name.startswith("delete") and known_offsets[name] > 50:
        history.deletes.append(call := [name, start, INFINITY])
        await client.delete(name)
        call[2] = time.monotonic()
        await asyncio.sleep(0.1)
        if name in streams:
            streams[streams.index(name)] = f"delete-{next(tags)}"


async def run_follow(clients):
    name, kind = random.choice(streams), random.choice(["earliest", "tail", "tail"])
    log = SimpleNamespace(name=name, kind=kind, start=time.monotonic(), events=[])
    history.follows.append(log)
    with random.choice(clients).follow(name, getattr(Position, kind)()) as follow:
        async with asyncio.timeout(random.choice([0.5, 3, 20])):
            async for event in follow.iterate_events():
                if isinstance(event, Opened):
                    log.events.append(("opened", event.offset))
                elif isinstance(event, CaughtUp):
                    log.events.append(("caught_up", None))
                elif isinstance(event, Ended):
                    log.events.append((event.error.code.name, event.error.actual_value))
                else:
                    add_record(event)
                    log.events.append(("record", event.offset))


async def repeat_operation(operation, clients):
    while not is_stopping.is_set():
        try:
            await operation(clients)
        except TandemError as error:
            counts[f"request_{error.code.name}"] += 1
        except TimeoutError:
            pass
        await asyncio.sleep(random.random() * 0.04)


def find_violations(history):
    violations, originals = [], {}

    def check(is_valid, *description):
        if not is_valid:
            violations.append(description)

    successes = [call for call in history.commits if call.result]
    for call in sorted(successes, key=lambda call: call.result.is_duplicate):
        original = originals.setdefault(call.content.tag, call)
        check((original is not call) == call.result.is_duplicate, "key", call)
        check(original.result[:2] == call.result[:2], "key result", call, original)
        original.visible = call.end if original is call else min(call.end, original.visible)
    records, sets = defaultdict(dict), defaultdict(lambda: [(0, 0, None)])
    for call in originals.values():
        for index, (name, size, expected_offset) in enumerate(call.content.appends):
            offset = call.result.offsets[index]
            check(offset not in records[name], "offset acknowledged twice", name, offset)
            check(expected_offset in (None, offset), "expected offset", call)
            checksum = zlib.crc32(create_data(call.content.tag, index, size))
            records[name][offset] = (call.result.timestamp, checksum, call, size)
        for name, value in call.content.sets.items():
            sets[name].append((call.result.timestamp, value, call))
    for name, offset, timestamp, checksum, seen_time in history.records:
        record = records[name].get(offset)
        check(record and record[:2] == (timestamp, checksum), "wrong record", name, offset)
        if record:
            record[2].visible = min(record[2].visible, seen_time)
    visible_times = defaultdict(list)
    for name, stream in records.items():
        if sorted(stream) != list(range(len(stream))):
            return [*violations, ("record without an acknowledgement", name)]
        ordered = [stream[offset] for offset in range(len(stream))]
        check(all(a[0] <= b[0] for a, b in itertools.pairwise(ordered)), "timestamps", name)
        times = itertools.accumulate((record[2].visible for record in ordered[::-1]), min)
        visible_times[name] = list(times)[::-1]
        for record, visible_time in zip(ordered, visible_times[name], strict=True):
            check(record[2].start < visible_time, "real-time order", name, record)
    for values in sets.values():
        values.sort(key=lambda value: value[0])

    def get_min_end(name, start):
        return bisect.bisect(visible_times[name], start)

    def is_cursor_possible(name, value, start, end):
        latest = next(t for t, _, call in reversed(sets[name]) if not call or call.visible < start)
        candidates = sets[name][bisect.bisect_left(sets[name], latest, key=lambda v: v[0]) :]
        return any(v == value and (not call or call.start < end) for _, v, call in candidates)

    delete_starts, delete_ends = defaultdict(lambda: INFINITY), defaultdict(lambda: INFINITY)
    for name, start, end in history.deletes:
        delete_starts[name] = min(delete_starts[name], start)
        delete_ends[name] = min(delete_ends[name], end)
    sender_timestamps = Counter()
    for call in history.commits:
        content = call.content
        if originals.get(content.tag) is call:
            timestamp, sender = call.result.timestamp, (call.client, content.sender)
            check(timestamp > sender_timestamps[sender], "sender order", call)
            sender_timestamps[sender] = timestamp
            check(all(call.start < delete_ends[a[0]] for a in content.appends), "deleted", call)
            for name, value in content.checks.items():
                previous = max(t for t, _, _ in sets[name] if t < timestamp)
                values = [v for t, v, _ in sets[name] if previous <= t <= timestamp]
                check(value in values, "cursor check", call)
        elif call.error:
            code, name, condition, actual = call.error
            original = originals.get(content.tag)
            check(not original or original.visible > call.start, "failed repeat of a key", call)
            if code == "STREAM_DELETED":
                check(delete_starts[name] < call.end, "false delete", call)
            elif code == "CONDITION_FAILED" and condition == "expected_offset":
                is_possible = get_min_end(name, call.start) <= actual <= len(records[name])
                check(is_possible, "actual offset", call)
            elif code == "CONDITION_FAILED":
                check(is_cursor_possible(name, actual, call.start, call.end), "actual value", call)
            else:
                check(False, "unexpected error", call)
    trims = defaultdict(list)
    for name, *trim in history.trims:
        trims[name].append(trim)

    def is_trim_permitted(name, first, end):
        if first == 0 or delete_starts[name] < end:
            return True
        if name.startswith("age"):
            return end - records[name][first - 1][2].start >= MAX_AGE_SECONDS
        if name.startswith("size"):
            later = map(records[name].get, range(first - 1, min(first + 999, len(records[name]))))
            sizes = (r[3] + MAX_RECORD_OVERHEAD_BYTES for r in later if r[2].start < end)
            return any(total > MAX_STREAM_BYTES for total in itertools.accumulate(sizes))
        return any(offset == first and start < end for offset, start, _ in trims[name])

    for kind, start, end, states in history.views:
        included, excluded = 0, INFINITY
        for name, (first, next_offset, is_deleted, cursor) in states.items():
            stream, context = records[name], (kind, name, start, states[name])
            # A listing may show half of an unacknowledged transaction.
            omitted = range(next_offset, get_min_end(name, start))
            is_current = all(kind == "listing" and stream[o][2].end > start for o in omitted)
            check(is_current and next_offset <= len(stream), "end offset", *context)
            included = max(included, stream.get(next_offset - 1, [0])[0])
            excluded = min(excluded, stream.get(next_offset, [INFINITY])[0])
            if first is not None:
                check(is_trim_permitted(name, first, end), "early trim", *context)
                is_current = all(o <= first for o, _, done in trims[name] if done < start)
                check(is_current, "lost trim", *context)
                is_valid = delete_starts[name] < end if is_deleted else delete_ends[name] > start
                check(is_valid, "deleted flag", *context)
            if cursor is not None:
                check(is_cursor_possible(name, cursor, start, end), "cursor", *context)
        check(kind != "read" or included < excluded, "snapshot", start, states)
    for log in history.follows:
        offset, min_end = None, get_min_end(log.name, log.start)
        check(log.events.count(("caught_up", None)) <= 1, "caught up twice", log.name)
        for event, value in log.events:
            if event == "opened":
                offset = value
                check(log.kind != "tail" or offset >= min_end, "stale tail", log.name)
            elif event == "record":
                check(value == offset, "follow gap", log.name, value)
                offset = value + 1
            elif event == "caught_up":
                check(offset >= min_end, "early caught-up event", log.name)
            elif event == "STREAM_DELETED":
                is_complete = offset in (None, len(records[log.name]))
                check(is_complete and delete_starts[log.name] < INFINITY, "follow end", log.name)
            else:
                is_valid = event == "OFFSET_TRIMMED" and value > (offset or 0)
                check(is_valid and not log.name.startswith("keep"), event, log.name)
    return violations


def count_detected_mutations():
    """Plants a lost commit, a wrong record, a stale view and a lost trim."""
    lost = next(c for c in history.commits if c.result and c.content.appends)
    mutations = {
        "commits": [call for call in history.commits if call is not lost],
        "records": [("keep-0", 0, 1, 1, 0)],
        "views": [("stat", time.monotonic(), INFINITY, {"keep-0": (0, 1, False, None)})],
        "trims": [*history.trims, ["keep-0", 1, 0, 0]],
    }
    detected_count = 0
    for field, value in mutations.items():
        mutated = copy.copy(history)
        mutated.views, mutated.records, mutated.follows = history.views[-999:], [], []
        setattr(mutated, field, value)
        detected_count += bool(find_violations(mutated))
    return detected_count


class FaultyCluster(netrig.Cluster):
    def start(self, node):
        if "read_errors" in FAULTS:
            library_path = self.root / "fail_reads.so"
            if not library_path.exists():
                source_path = os.path.join(os.path.dirname(__file__), "fail_reads.c")
                subprocess.check_call(["gcc", "-shared", "-fPIC", "-o", library_path, source_path])
            os.environ["FAILURE_PATH"] = random.choice([".segment", ".segment", ".sst", "/tandem/"])
            os.environ["FAILURE_TRIGGER"] = str(self.root / f"trigger-{node}")
            os.environ["LD_PRELOAD"] = str(library_path)
        super().start(node)


def mount_disk(cluster, node, is_new=False):
    image, directory = cluster.root / f"image-{node}", cluster.root / f"disk-{node}"
    if is_new:
        image.unlink(missing_ok=True)
        subprocess.run(["mkfs.ext4", "-q", image, "1100M"], check=True, capture_output=True)
        directory.mkdir(exist_ok=True)
    options = "loop,commit=300,noauto_da_alloc"
    subprocess.run(["mount", "-o", options, image, directory], check=True)
    if is_new:
        (directory / "data").mkdir()
        subprocess.run(["sync", "-f", directory], check=True)
        (cluster.root / f"data-{node}").unlink(missing_ok=True)
        (cluster.root / f"data-{node}").symlink_to(directory / "data")


def shut_down_file_system(cluster, node):
    descriptor = os.open(cluster.root / f"disk-{node}", os.O_RDONLY)
    assert os.fstat(descriptor).st_dev != cluster.root.stat().st_dev, "the image is not mounted"
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)


def drop_unsynced_writes(cluster, node, is_replaced):
    shut_down_file_system(cluster, node)
    subprocess.run(["umount", cluster.root / f"disk-{node}"], check=True)
    shutil.rmtree(cluster.memory_root / str(node))
    mount_disk(cluster, node, is_replaced)


def inject_faults(cluster):
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        time.sleep(random.uniform(2, 5))
        if IS_CONTROL:
            continue
        fault, (node, peer) = random.choice(FAULTS.split(",")), random.sample(range(NODE_COUNT), 2)
        nodes = range(NODE_COUNT) if fault.endswith("_all") else [node]
        counts[f"fault_{fault}"] += 1
        print(f"{time.monotonic():.1f} {fault} {node}; {counts['committed']} commits", flush=True)
        if fault.startswith(("power", "kill", "stop", "replace")):
            for is_repeat in range(1 if fault in ("stop", "replace") else random.choice([1, 2])):
                time.sleep(is_repeat * random.uniform(1, 5))
                for target in nodes:
                    cluster.processes[target].send_signal(15 if fault == "stop" else 9)
                for target in nodes:
                    counts["node_exit"] += cluster.processes[target].wait() not in (0, -9)
                    if fault.startswith(("power", "replace")):
                        drop_unsynced_writes(cluster, target, fault == "replace")
                time.sleep(random.choice([0, 0, 6]) if len(nodes) == 1 else 0)
                for target in nodes:
                    cluster.start(target)
        elif fault == "read_errors":
            (cluster.root / f"trigger-{node}").touch()
            if random.random() < 0.6:
                cluster.kill(node)
                cluster.start(node)
            time.sleep(random.uniform(1, 7))
            (cluster.root / f"trigger-{node}").unlink()
            time.sleep(2)
            if cluster.processes[node].poll() is not None or random.random() < 0.4:
                cluster.kill(node)
                cluster.start(node)
        elif fault.startswith("detach"):
            for target in nodes:
                shut_down_file_system(cluster, target)
            time.sleep(3)
            for target in nodes:
                cluster.kill(target)
                subprocess.run(["umount", cluster.root / f"disk-{target}"], check=True)
                mount_disk(cluster, target)
                cluster.start(target)
        elif fault == "pause":
            cluster.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.3, 4))
            cluster.processes[node].send_signal(signal.SIGCONT)
        elif fault in ("cut", "link"):
            sources = [peer] if fault == "link" else set(range(NODE_COUNT)) - {node}
            cluster.set_rules(node, [(source, "drop") for source in sources])
            time.sleep(random.uniform(0.5, 4))
            cluster.set_rules(node, [])
        elif fault == "drain":
            cluster.run_cli("node", "drain", cluster.get_addresses([node]), timeout=4)
            cluster.run_cli("node", "drain", cluster.get_addresses([node]), "--cancel")
        has_disk_faults = "replace" in FAULTS or "read_errors" in FAULTS
        if (has_disk_faults or random.random() < 0.8) and not cluster.wait_healthy(45):
            counts["unhealthy"] += 1
            print(cluster.get_status().get("summary"), flush=True)
            break
    counts["node_exit"] += sum(p.poll() is not None for p in cluster.processes.values())


async def run_test(cluster):
    for node in range(NODE_COUNT):
        mount_disk(cluster, node, is_new=True)
    cluster.form("--partitions", "8", "--replicas", get_option("--replicas", "3"))
    clients = [Client(cluster.get_addresses()) for _ in range(3)]
    clients += [Client(cluster.get_addresses([n]), pin_gateway=True) for n in range(NODE_COUNT)]
    for rule in (
        {"prefix": "age", "max_age_s": MAX_AGE_SECONDS},
        {"prefix": "size", "max_stream_bytes": MAX_STREAM_BYTES},
    ):
        await clients[0].run_admin_command("retention", rule)
    operations = [run_commits] * 12 + [run_request] * 8 + [run_follow] * 16
    tasks = [asyncio.create_task(repeat_operation(operation, clients)) for operation in operations]
    await asyncio.to_thread(inject_faults, cluster)
    is_stopping.set()
    await asyncio.wait_for(asyncio.gather(*tasks), 60)
    # With each node stopped in turn, every partition is read from at least two replicas.
    for node in range(NODE_COUNT):
        cluster.kill(node)
        if get_option("--replicas", 3) == 1:
            cluster.start(node)
        for name in list(known_offsets):
            await stat_stream(clients[0], name)
        await read_streams(clients[0], streams[:20], Position.earliest())
        if cluster.processes[node].poll() is not None:
            cluster.start(node)
        counts["unhealthy"] += not await asyncio.to_thread(cluster.wait_healthy, 45)
    violations = find_violations(history)
    failures = ("read_gap", "unsorted_listing", "node_exit", "unhealthy", "request_INVALID_REQUEST")
    violations += [(name, counts[name]) for name in failures if counts[name]]
    print(dict(counts), {name: len(values) for name, values in vars(history).items()})
    print(f"detected {count_detected_mutations()} of 4 planted violations")
    print(*violations[:10], sep="\n")
    return Counter(violation[0] for violation in violations)


def main():
    if not os.environ.get("IN_TEST_NAMESPACE"):
        arguments = ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv]
        os.execvpe("unshare", arguments, os.environ | {"IN_TEST_NAMESPACE": "1"})
    cluster = FaultyCluster(NODE_COUNT, OPTIONS, "-XX:MaxRAM=500m -XX:TieredStopAtLevel=1")
    try:
        violations = asyncio.new_event_loop().run_until_complete(run_test(cluster))
        exit_code, verdict = (1, f"BUG: {violations}") if violations else (0, "OK: no violation")
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"NOT STAGED: {error!r}"
    for node in cluster.processes:
        cluster.kill(node)
        subprocess.run(["umount", cluster.root / f"disk-{node}"])
    cluster.close(keep=exit_code != 0)
    print(verdict, flush=True)
    os._exit(exit_code)


main()
