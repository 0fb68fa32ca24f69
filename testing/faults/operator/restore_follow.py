"""A follow must not continue in another history after the whole cluster is restored from a backup.

The backup is taken from the stopped cluster at offset 10. Offsets 10 to 19 are then written and
followed, the backup is restored, and offsets 10 to 29 are written. --new-addresses restores to
other addresses. --control restarts without a restore.

--revert-continuity also restores the continuity files in place, which keeps their inode numbers.
That is the state after all machines are reverted to memory snapshots with stopped nodes.
--record-position resumes from the last record's position instead of the follow's first history.
--running-only judges the running follow alone, and not the stored position.
--bare-offset resumes from an offset without a history.
"""

import json
import re
import subprocess
import sys
import time

from rig import IS_CONTROL, TANDEM, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
BACKUP_NODES = [10, 11, 12]


def append_records(servers, node, tag, count):
    results = servers.commit_transactions(
        node,
        [{"appends": [{"stream": "inbox", "data": f"{tag}-{index}"}]} for index in range(count)],
    )
    assert all(result["status"] == "committed" for result in results), results
    log_step(
        f"{tag}: acknowledged offsets {results[0]['offsets'][0]} to {results[-1]['offsets'][0]}"
    )


def parse_new_offsets(text):
    return [
        record["offset"]
        for record in map(json.loads, text.splitlines())
        if record["data"].startswith("new")
    ]


def check_follows():
    servers = Servers()
    servers.form_cluster(NODES)
    append_records(servers, 0, "first", 10)
    servers.stop_nodes(NODES)
    for source, target in zip(NODES, BACKUP_NODES, strict=False):
        servers.copy_data(source, target)
    continuity_contents = {path: path.read_bytes() for path in servers.memory_root.glob("*/*")}
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0)
    append_records(servers, 0, "second", 10)

    output_path, error_path = servers.root / "follow-output", servers.root / "follow-errors"
    follow = subprocess.Popen(
        [TANDEM, "follow", "inbox", "--json", "--servers", servers.get_addresses(NODES)],
        stdout=output_path.open("w"),
        stderr=error_path.open("w"),
    )
    try:
        assert wait_until(lambda: len(output_path.read_text().splitlines()) == 20, 20)
        log_step("follow:", error_path.read_text().strip())
        history = re.search(r"[0-9a-f]{16}[-.\w]*\w", error_path.read_text())[0]
        position = f"20@{history}"
        if "--record-position" in sys.argv:
            position = json.loads(output_path.read_text().splitlines()[-1])["next_position"]
        elif "--bare-offset" in sys.argv:
            position = "20"

        servers.stop_nodes(NODES)
        nodes = BACKUP_NODES if "--new-addresses" in sys.argv and not IS_CONTROL else NODES
        if nodes == NODES and not IS_CONTROL:
            for source, target in zip(BACKUP_NODES, NODES, strict=False):
                servers.copy_data(source, target)
            if "--revert-continuity" in sys.argv:
                assert len(continuity_contents) == len(NODES), list(continuity_contents)
                for path, content in continuity_contents.items():
                    path.write_bytes(content)
        if nodes == BACKUP_NODES:
            servers.set_cluster(nodes, servers.cluster_id)
        servers.start_nodes(nodes, join=nodes)
        assert servers.wait_healthy(nodes[0])
        log_step(
            "nodes that logged 'has lost synced data':",
            sum("has lost synced data" in servers.read_log(node) for node in nodes),
        )
        append_records(servers, nodes[0], "new", 20)
        time.sleep(8)
        running_offsets, running_code = parse_new_offsets(output_path.read_text()), follow.poll()
    finally:
        follow.kill()
    resumed = servers.run_command(
        nodes,
        "follow",
        "inbox",
        "--json",
        "--from",
        position,
        "--max-records",
        "1",
        timeout=20,
    )
    log_step(
        f"running follow: exit code {running_code}, offsets of the 20 new records {running_offsets}"
    )
    log_step(
        f"follow --from {position}: exit code {resumed.returncode}",
        resumed.stdout.strip(),
        resumed.stderr.strip(),
    )
    has_running_skipped = nodes == NODES and running_code is None and len(running_offsets) < 20
    has_resumed_skipped = resumed.returncode == 0 and json.loads(resumed.stdout)["data"] != "new-0"
    return (
        has_running_skipped or (has_resumed_skipped and "--running-only" not in sys.argv),
        f"skipped acknowledged records without an error: running follow "
        f"{has_running_skipped}, stored position {has_resumed_skipped}",
    )


run_scenario(check_follows)
