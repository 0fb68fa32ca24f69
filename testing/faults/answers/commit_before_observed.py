"""A commit gets a lower timestamp than a transaction that its caller had seen before it.

Each case first observes a transaction on a stream of one partition, and then appends to a stream of
another partition.

  http-commit  One HTTP caller commits twice, at two nodes, and passes the first timestamp on.
  http-read    One HTTP caller reads a record, and then commits at the same node.
  condition    One Python client learns of the transaction from CONDITION_FAILED, and then commits.
  listing      One Python client learns of it from a listing, and then commits.
  stat         One Python client learns of it from stat, and then commits. This case is expected to
  pass.

The trigger is a leader change by `node drain --leaders-only` and its `--cancel`, in turn. --control
changes no leader.
"""

import asyncio
import json
import time
from collections import Counter

from rig import IS_CONTROL, Cluster, get_option, run_scenario

import tandemlog
from tandemlog import Transaction

SECONDS = get_option("--seconds", 20)
CASES = get_option("--cases", "http-commit,http-read,condition,listing,stat").split(",")


async def run_test():
    cluster = Cluster().form_cluster(3)
    leaders = [partition["leader"] for partition in cluster.get_status()["partitions"]]
    drained_node = leaders[0]
    other_partition = next(index for index, leader in enumerate(leaders) if leader != drained_node)
    writer, observer, operator = (tandemlog.Client(cluster.get_addresses()) for _ in range(3))
    pair_counts, inversion_counts, max_inversion_micros = Counter(), Counter(), 0

    async def append_over_http(node, stream, seen_timestamp=0):
        status, result = await asyncio.to_thread(
            cluster.post_commit,
            node,
            {"appends": [{"stream": stream, "data": "x"}]},
            seen_timestamp=seen_timestamp,
        )
        assert status == 200, result
        return int(result["timestamp"])

    async def commit_pair(case, cause, effect):
        """Returns the timestamps of the observed transaction and of the later one."""
        if case == "http-commit":
            timestamp = await append_over_http(0, cause)
            return timestamp, await append_over_http(1, effect, timestamp)
        first = await writer.commit(Transaction().append(cause, "x"))
        if case == "http-read":
            record = json.loads(
                await asyncio.to_thread(
                    cluster.send_http, 0, "GET", f"/v1/read?stream={cause}&from=last:1"
                )
            )
            assert int(record["timestamp"]) == first.timestamp
            return first.timestamp, await append_over_http(0, effect)
        if case == "condition":
            try:
                await observer.commit(Transaction().append(cause, "x", expected_offset=0))
                raise AssertionError("the condition did not fail")
            except tandemlog.TandemError as error:
                next_offset = error.actual_value
        elif case == "listing":
            next_offset = (await anext(observer.list_streams(cause))).next_offset
        else:
            next_offset = (await observer.stat(cause)).next_offset
        assert next_offset == first.offsets[0] + 1
        return first.timestamp, (await observer.commit(Transaction().append(effect, "x"))).timestamp

    async def change_leaders():
        change_count = 0
        while not IS_CONTROL:
            await asyncio.sleep(0.7)
            await operator.run_admin_command(
                "drain",
                {"node": drained_node, "leaders_only": True, "cancel": change_count % 2 == 1},
            )
            change_count += 1

    changer = asyncio.create_task(change_leaders())
    for case in CASES:
        cause, effect = (
            cluster.find_names(f"{case}-cause", 0)[0],
            cluster.find_names(f"{case}-effect", other_partition)[0],
        )
        deadline = time.monotonic() + SECONDS
        while time.monotonic() < deadline:
            first_timestamp, second_timestamp = await commit_pair(case, cause, effect)
            pair_counts[case] += 1
            inversion_counts[case] += second_timestamp < first_timestamp
            max_inversion_micros = max(max_inversion_micros, first_timestamp - second_timestamp)
    changer.cancel()
    print("terms:", [partition["term"] for partition in cluster.get_status()["partitions"]])
    summary = ", ".join(f"{case} {inversion_counts[case]} of {pair_counts[case]}" for case in CASES)
    return (
        inversion_counts.total(),
        f"commits ordered before what their caller had seen: {summary}; by up to "
        f"{max_inversion_micros // 1000} ms",
    )


run_scenario(run_test)
