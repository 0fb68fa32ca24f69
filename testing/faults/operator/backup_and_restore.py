"""The backup and restore of docs/operations/backup.md, and then reboots of all machines.

Follows must survive the reboots. After the restore, exactly those that have read a lost record
must end. Each argument is a further `tandem` launcher.
"""

import json
import subprocess
import sys

from rig import TANDEM, Servers, log_step, run_scenario, wait_until

NODES = [0, 1, 2]
STREAMS = ["unchanged", "changed"]


class Follower:
    """A `tandem follow` process."""

    def __init__(self, servers: Servers, launcher: str, stream: str, index: int) -> None:
        self.launcher, self.stream = launcher, stream
        self.path = servers.root / f"follow-{index}-{stream}"
        command = [launcher, "follow", stream, "--json", "--servers", servers.get_addresses(NODES)]
        with self.path.open("w") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output)

    def read_texts(self) -> list[str]:
        output = self.path.read_text()
        lines = [line for line in output.splitlines() if '"data"' in line and line.endswith("}")]
        texts = [json.loads(line)["data"] for line in lines]
        return texts + ["HISTORY_CHANGED"] * ("HISTORY_CHANGED" in output)

    def wait_for_texts(self, expected: list[str]) -> bool:
        is_expected = wait_until(lambda: self.read_texts() == expected, 20)
        log_step(self.launcher, self.stream, self.read_texts())
        return bool(is_expected)


def append_text(servers: Servers, text: str, streams: list[str]) -> None:
    appends = [{"stream": stream, "data": text} for stream in streams]
    result = servers.commit_transactions(0, [{"appends": appends}])[0]
    assert result["status"] == "committed", result


def start_after_reboot(servers: Servers) -> None:
    servers.clear_continuity(NODES)
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0), servers.get_status(0).get("summary")


def check_restore(servers: Servers, followers: list[Follower]) -> tuple[bool, str]:
    append_text(servers, "first", STREAMS)
    assert all(follower.wait_for_texts(["first"]) for follower in followers)
    directories = [servers.get_data_directory(node) / "tandem" for node in NODES]
    servers.stop_nodes(NODES)
    for node, directory in enumerate(directories):
        subprocess.run(["cp", "-aT", directory, servers.root / f"backup-{node}"], check=True)
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0)
    append_text(servers, "lost", ["changed"])
    expected = {"unchanged": ["first"], "changed": ["first", "lost"]}
    assert all(follower.wait_for_texts(expected[follower.stream]) for follower in followers)

    servers.stop_nodes(NODES)
    for node, directory in enumerate(directories):
        directory.rename(directory.with_name("tandem.before-restore"))
        subprocess.run(["cp", "-aT", servers.root / f"backup-{node}", directory], check=True)
    expected["changed"].append("HISTORY_CHANGED")
    wrong_count = 0
    for text in ("restored", "rebooted", "rebooted again"):
        start_after_reboot(servers)
        append_text(servers, text, STREAMS)
        expected["unchanged"].append(text)
        wrong_count += sum(not each.wait_for_texts(expected[each.stream]) for each in followers)
        servers.kill_nodes(NODES)
    return wrong_count > 0, f"{wrong_count} checks of {len(followers)} follows failed"


def check_follows() -> tuple[bool, str]:
    servers = Servers()
    servers.form_cluster(NODES)
    followers = [
        Follower(servers, launcher, stream, index)
        for index, launcher in enumerate([TANDEM, *sys.argv[1:]])
        for stream in STREAMS
    ]
    try:
        return check_restore(servers, followers)
    finally:
        for follower in followers:
            follower.process.kill()


run_scenario(check_follows)
