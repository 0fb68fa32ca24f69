#!/usr/bin/env python3
"""Seed 952248. A node that has lost its store tables forgets that after two restarts.

All nodes lose power while only the leader has the last entry, and the leader's store is damaged.
The documented wait follows. After two restarts of that node, `status` no longer names the cause,
and `trust-disk` no longer ends the wait. It needs any retention rule. --control leaves out the
restarts, and --no-retention the rule.
"""

import asyncio
import os
import sys
import time

from rig import (
    IS_CONTROL,
    NODES,
    Cluster,
    count_lost_records,
    log_step,
    run_scenario,
    wait_until,
)

import tandemlog


async def write_and_delete_stream(address):
    async with tandemlog.connect(address) as client:
        for _ in range(8):
            await asyncio.gather(
                *(
                    client.commit(tandemlog.Transaction().append("temporary", os.urandom(64 << 10)))
                    for _ in range(64)
                )
            )
        await client.delete("temporary")


def stage_forgotten_loss():
    cluster = Cluster(["--checkpoint-interval", "2s"]).form_cluster(2)
    other_stream = next(
        name
        for name in map("other-{}".format, range(50))
        if cluster.get_partition(name) != cluster.get_partition("agent")
    )
    if "--no-retention" not in sys.argv:
        assert (
            cluster.show_command(
                0, "retention", "set", "--prefix", "unrelated/", "--max-age", "7d"
            ).returncode
            == 0
        ), "retention set failed"
    # A node that has released log segments cannot rebuild its tables from its own log.
    asyncio.run(write_and_delete_stream(cluster.get_addresses(0)))
    assert wait_until(
        lambda: all(cluster.get_event_count(node, "cleaner.released_log") for node in NODES), 40
    ), "no segment was released"
    leader, *followers = cluster.list_leader_and_followers("agent")
    acknowledged = cluster.commit_records(leader, "acknowledged", 100, ["agent"])
    cluster.write_on_leader_only(leader, followers, "agent", ["unacknowledged"])
    cluster.power_off_nodes(*NODES)
    store_directory = cluster.get_data_directory(leader) / "tandem/store"
    for table in store_directory.glob("*.sst"):
        table.write_bytes(bytes(table.stat().st_size))
        # The tables of this small test are below the 64 KiB that parity restores.
        (store_directory / f"parity-{table.stem}").unlink(missing_ok=True)
    cluster.start_nodes(*NODES)
    cluster.wait_until_ready(*NODES)
    assert wait_until(
        lambda: "supply damaged entries" in cluster.get_status(followers[0]).get("summary", ""), 20
    ), cluster.get_status(followers[0]).get("summary")
    log_step("after the damage:", cluster.get_status(followers[0])["summary"])
    for restart_number in () if IS_CONTROL else (1, 2):
        # Any commit to another partition causes a checkpoint, which flushes the store.
        assert cluster.commit_records(leader, "traffic", 10, [other_stream]), (
            "the other partition does not commit"
        )
        time.sleep(5)
        cluster.stop_nodes(leader)
        cluster.start_nodes(leader)
        cluster.wait_until_ready(leader)
        time.sleep(2)
        log_step(f"after restart {restart_number}:", cluster.get_status(followers[0])["summary"])
    cluster.show_command(followers[0], "node", "trust-disk", "--all", "--accept-data-loss")
    records = cluster.read_records(followers[0], ["agent"], 30)
    if records is not None:
        lost_count = count_lost_records(acknowledged, records)
        return (
            lost_count,
            f"trust-disk ended the wait; {lost_count} of {len(acknowledged)} acknowledged "
            f"records are lost",
        )
    summary = cluster.get_status(followers[0])["summary"]
    cluster.show_command(
        followers[0], "partition", "recover", "--accept-data-loss", "--timeout", "20"
    )
    records = cluster.read_records(followers[0], ["agent"])
    log_step(
        "after recover:",
        "no leader"
        if records is None
        else f"{count_lost_records(acknowledged, records)} records lost",
    )
    return True, f"no leader 30 s after trust-disk, with all nodes up; status says: {summary}"


run_scenario(stage_forgotten_loss)
