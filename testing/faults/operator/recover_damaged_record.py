"""A partition whose only copy of one record is damaged must say so, and an operator command must
restart it.

Nodes 1 and 2 commit 200 records while node 3 is down. Node 2 is lost for good, and two bits of one
record flip on node 1. Nodes 1 and 3 then run. --control flips no bit.

--follow then follows the damaged stream, and expects all its records or an error within 45 s.
"""

import subprocess
import sys

from rig import IS_CONTROL, TANDEM, Servers, log_step, run_scenario, wait_until

SURVIVORS = [0, 2]
STREAMS = ["agent-1", "agent-2"]


def flip_bits(directory, marker):
    for path in directory.glob("tandem/log/*.segment"):
        if (position := path.read_bytes().find(marker)) >= 0:
            with path.open("r+b") as segment:
                segment.seek(position)
                segment.write(bytes([marker[0] ^ 0b11]))
            return
    raise AssertionError(f"no segment contains {marker}")


def check_recovery():
    servers = Servers()
    servers.form_cluster([0, 1, 2], "--partitions", "1")
    servers.stop_nodes([2])
    for batch in range(10):
        assert len(servers.commit_exchanges(0, f"batch{batch}", 10, STREAMS)) == 20
    servers.kill_nodes([1])
    servers.stop_nodes([0])
    if not IS_CONTROL:
        flip_bits(servers.get_data_directory(0), b"batch3-5/0")
    servers.start_nodes(SURVIVORS)

    def wait_for_leader(seconds):
        has_leader = wait_until(
            lambda: any(
                partition["leader"] for partition in servers.get_status(0).get("partitions", [])
            ),
            seconds,
        )
        log_step("status:", servers.get_status(0).get("summary"))
        return has_leader

    if wait_for_leader(30):
        return False, "the partition has a leader without any command"
    for command in (["node", "trust-disk", "--all"], ["partition", "recover", "--lost", "2"]):
        servers.show_command(SURVIVORS, *command, "--accept-data-loss", "--timeout", "20")
        if wait_for_leader(10):
            return False, f"the partition has a leader after {command[1]}"
    log_step(
        "committed records:",
        len(servers.commit_exchanges(0, "after", 1, ["agent-3", "agent-4"], seconds=5)),
    )
    return (
        True,
        "with 2 of 3 nodes up, the partition has no leader after trust-disk and partition recover",
    )


def check_follow():
    has_no_leader, verdict = check_recovery()
    assert not has_no_leader, verdict
    (servers,) = Servers.instances
    assert servers.commit_exchanges(0, "after", 1, STREAMS), "the partition accepts no commit"
    arguments = ["--json", "--max-records", "101", "--servers", servers.get_addresses(SURVIVORS)]
    follow = subprocess.Popen(
        [TANDEM, "follow", STREAMS[1], *arguments],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        output, errors = follow.communicate(timeout=45)
        exit_code = follow.returncode
    except subprocess.TimeoutExpired:
        follow.kill()
        (output, errors), exit_code = follow.communicate(), None
    log_step("stderr of the follow:", errors.strip())
    log_step("status:", servers.get_status(0).get("summary"))
    record_count = len(output.splitlines())
    assert record_count, "the follow delivered no record"
    return (
        exit_code is None,
        f"the follow delivered {record_count} of 101 records; exit code after 45 s: {exit_code}",
    )


run_scenario(check_follow if "--follow" in sys.argv else check_recovery)
