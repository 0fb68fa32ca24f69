"""Commits whose results are lost, and that are still pending during `partition recover`.

A proxy drops the results of some exchanges between two partitions. One of the partitions is then
recovered from a replica that lacks them, and the client sends them again. --case selects the check:

  offsets     A success names offsets that do not hold its records.
  failure     A failure with a known outcome has a record in the intact partition.
  timestamps  One transaction id has different timestamps in its two streams.
  key         A new commit with the same idempotency key gets offsets that do not hold its records.

--control restarts the two nodes instead of recovering.
"""

import asyncio
from collections import Counter, defaultdict
from contextlib import suppress

from rig import FIRST_PORT, IS_CONTROL, Cluster, get_option, run_scenario, wait_until

from tandemlog import Client, TandemError, Transaction

CASE, EXCHANGE_COUNT = get_option("--case", "offsets"), 10
PROXY_PORT = FIRST_PORT + 30


class Proxy:
    def __init__(self, target_port):
        self.target_port, self.drops_results = target_port, False

    async def copy_bytes(self, reader, writer, is_response):
        is_cut = False
        with suppress(OSError):
            while data := await reader.read(65536):
                is_cut |= is_response and self.drops_results
                if not is_cut:
                    writer.write(data)
        writer.close()

    async def serve_connection(self, reader, writer):
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self.target_port)
        await asyncio.gather(
            self.copy_bytes(reader, target_writer, False),
            self.copy_bytes(target_reader, writer, True),
        )


def choose_partitions(cluster):
    """Returns the partition to recover, an intact one, the survivor and the two lost nodes."""
    status = cluster.get_status()
    nodes = {n["id"]: int(n["address"].split(":")[1]) - FIRST_PORT for n in status["nodes"]}
    hosts = [{nodes[r] for r in p["replicas"]} for p in status["partitions"]]
    intact = next(index for index in range(len(hosts)) if len(hosts[0] & hosts[index]) == 1)
    (survivor,) = hosts[0] & hosts[intact]
    return 0, intact, survivor, sorted(hosts[0] - {survivor})


def create_exchange(streams, checked_streams):
    transaction = Transaction(idempotency_key="exchange")
    for name in streams:
        transaction.append(name, "pending", expected_offset=0 if name in checked_streams else None)
    return transaction


async def run_test():
    cluster = Cluster(5, java_options="-XX:MaxRAM=500m -XX:TieredStopAtLevel=1").form_cluster(5)
    recovered, intact, survivor, lost_nodes = choose_partitions(cluster)
    gateway = min(set(range(5)) - {survivor, *lost_nodes})
    proxy = Proxy(FIRST_PORT + gateway)
    await asyncio.start_server(proxy.serve_connection, "127.0.0.1", PROXY_PORT)
    client = Client(f"127.0.0.1:{PROXY_PORT}", pin_gateway=True)
    observer = Client(cluster.get_addresses([gateway]), pin_gateway=True)
    names = (cluster.find_names("agent", p, 2 * EXCHANGE_COUNT) for p in (recovered, intact))
    pairs = list(zip(*names, strict=True))
    cluster.kill_nodes(survivor)
    await asyncio.sleep(3)
    await client.stat_many(pairs[0])
    # After an idle period, a client sends no commit until its PING is answered.
    await client.commit(Transaction().append("warm-up", "record"))
    proxy.drops_results = True
    exchanges, checked_streams = [], {pair[0] for pair in pairs[1::2]}
    for index, pair in enumerate(pairs):
        sender, receiver = pair if index < EXCHANGE_COUNT else pair[::-1]
        transaction = create_exchange((sender, receiver), checked_streams)
        exchanges.append(((sender, receiver), client.commit(transaction, timeout=120)))
    with observer.follow_many([name for pair in pairs for name in pair]) as follows:
        for _ in range(2 * len(pairs)):
            await asyncio.wait_for(anext(follows), 10)
    await asyncio.sleep(get_option("--delay-seconds", 4))
    cluster.kill_nodes(*lost_nodes)
    cluster.start_nodes(survivor, *(lost_nodes if IS_CONTROL else ()))
    arguments = ["partition", "recover", "--lost", cluster.get_addresses(lost_nodes)]

    def recover_partitions():
        result = cluster.run_command(*arguments, "--accept-data-loss", nodes=[gateway])
        return result.returncode == 0

    assert IS_CONTROL or await asyncio.to_thread(wait_until, recover_partitions, 60)
    for first, second in pairs:
        await observer.commit(Transaction().append(first, "later").append(second, "later"))
    proxy.drops_results = False
    counts = Counter()
    for streams, future in exchanges:
        (result,) = await asyncio.gather(future, return_exceptions=True)
        if CASE == "key":
            new_commit = observer.commit(create_exchange(streams, checked_streams))
            (result,) = await asyncio.gather(new_commit, return_exceptions=True)
        texts, timestamps = defaultdict(list), defaultdict(set)
        async for record in observer.read(streams):
            texts[record.stream].append(record.text)
            timestamps[record.transaction_id].add(record.timestamp)
        print(repr(result), dict(texts))
        counts["timestamps"] += any(len(values) > 1 for values in timestamps.values())
        if isinstance(result, TandemError):
            is_written = any("pending" in values for values in texts.values())
            counts["failure"] += result.is_outcome_known and is_written
        else:
            positions = zip(streams, result.offsets, strict=True)
            counts["offsets"] += any(texts[s][o : o + 1] != ["pending"] for s, o in positions)
    if CASE == "key":
        return counts["offsets"], (
            f"case key: of {len(exchanges)} new commits with a used key, {counts['offsets']}"
            " succeeded with the offset of another record"
        )
    return counts[CASE], (
        f"case {CASE}: of {len(exchanges)} pending commits, {counts['offsets']} succeeded with the"
        f" offset of another record, {counts['failure']} failed with a known outcome but have a"
        f" record, and {counts['timestamps']} have two timestamps"
    )


run_scenario(run_test)
