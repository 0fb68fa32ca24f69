"""A rolling upgrade from release 0.3.0 must keep every record, and stop no client of that release.

Three nodes with an archive are upgraded under load. The mixed cluster has a kill of each build, a
split, and a return of one node to the old build. Hosts of 0.3.0 in three languages and its prefix
follow run throughout, and hosts of this build join them before the format level is raised.

PREVIOUS_RELEASE names a checkout of commit da2b78bd. The default is an export in the user's cache.
--secret gives the nodes a secret without TLS, which the rig and the hosts find in TEST_SECRET.
"""

import collections
import contextlib
import itertools
import json
import os
import random
import re
import subprocess
import sys
import threading
import time

from host_rig import TANDEM, Host, Servers, log_step, run_scenario, wait_until

import servers as servers_rig  # isort: skip
from common import has_records  # isort: skip
from previous_release import find_previous_release  # isort: skip

NODES = [0, 1, 2]
LANGUAGES = ["java", "python", "typescript"]
INBOXES = [f"inbox/{index}" for index in range(24)]
STREAMS = [f"log/{index}" for index in range(40)]
MAX_STALL_SECONDS = 20


class Load:
    """Commits keyed transactions of two log records and one input, and repeats each as needed."""

    def __init__(self, servers):
        self.servers, self.acknowledged, self.max_stall_seconds = servers, {}, 0
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.run_writer, daemon=True)
        self.thread.start()

    def run_writer(self):
        numbers = itertools.count()
        while not self.stop_event.wait(0.1):
            batch = [create_transaction(number) for number in itertools.islice(numbers, 10)]
            start_time, results = time.monotonic(), []
            while [result.get("status") for result in results] != ["committed"] * len(batch):
                results = self.servers.commit_transactions(random.choice(NODES), batch, 3)
            self.max_stall_seconds = max(self.max_stall_seconds, time.monotonic() - start_time)
            for transaction, result in zip(batch, results, strict=True):
                for append, offset in zip(transaction["appends"], result["offsets"], strict=True):
                    self.acknowledged[append["stream"], offset] = append["data"]


def create_transaction(number):
    generator = random.Random(number)
    streams = [*generator.sample(STREAMS, 2), generator.choice(INBOXES)]
    data = f"{number}:{generator.randbytes(200).hex()}"
    appends = [{"stream": stream, "data": data} for stream in streams]
    return {"idempotency_key": str(number), "sender": f"replies/{number % 4}", "appends": appends}


def run_case():
    release = find_previous_release()
    old_launcher = str(release / "bin/tandem")
    servers = Servers()
    if "--secret" in sys.argv:
        secret_path = servers.root / "secret"
        secret_path.touch(0o600)
        secret_path.write_text(os.urandom(32).hex())
        os.environ.update(TANDEM_SECRET_FILE=str(secret_path), TEST_SECRET=secret_path.read_text())
    (servers.root / "archive").mkdir()
    (servers.root / "gate").touch()
    servers.options += ["--archive-url", str(servers.root / "archive")]
    servers.options += ["--checkpoint-interval", "2s"]
    addresses = servers.get_addresses(NODES)

    def run_command(*arguments):
        result = servers.run_command(NODES, *arguments)
        assert result.returncode == 0, f"{arguments}: {result.stdout} {result.stderr}"
        return result.stdout

    def restart_node(node, launcher, is_killed=False):
        log_step("killing" if is_killed else "stopping", node, "and starting", launcher)
        safe_to_stop = ["node", "safe-to-stop", servers.get_address(node)]
        assert wait_until(lambda: servers.run_command(NODES, *safe_to_stop).returncode == 0, 90)
        (servers.kill_nodes if is_killed else servers.stop_nodes)([node])
        servers_rig.TANDEM = launcher
        servers.start_nodes([node])
        servers_rig.TANDEM = old_launcher
        for each in NODES:
            assert servers.wait_healthy(each, 90), servers.get_status(each).get("summary")
        time.sleep(3)

    def start_hosts():
        return [Host(servers, language, addresses, servers.root / "gate") for language in LANGUAGES]

    def list_objects():
        return {
            path
            for path in (servers.root / "archive").rglob("*")
            if path.is_file() and has_records(path)
        }

    servers_rig.TANDEM = old_launcher
    servers.form_cluster(NODES, "--partitions", "6")
    run_command("retention", "set", "--prefix", "log/", "--archive-after", "5s")
    with contextlib.chdir(release):
        hosts = start_hosts()
    follow_path = servers.root / "follow.jsonl"
    with follow_path.open("w") as output:
        command = [old_launcher, "follow", "--prefix", "log/", "--json", "--servers", addresses]
        follower = subprocess.Popen(command, stdout=output, stderr=subprocess.DEVNULL)
    cleanup = contextlib.ExitStack()
    cleanup.callback(follower.kill)
    Servers.instances.insert(0, cleanup)
    load = Load(servers)
    assert wait_until(list_objects, 90), "release 0.3.0 has archived nothing"

    restart_node(0, TANDEM)
    restart_node(1, old_launcher, is_killed=True)
    restart_node(1, TANDEM)
    restart_node(0, TANDEM, is_killed=True)
    run_command("partition", "split", "0")
    restart_node(0, old_launcher)
    restart_node(0, TANDEM)
    restart_node(2, TANDEM)
    servers_rig.TANDEM = TANDEM
    hosts += start_hosts()
    assert run_command("read", "--prefix", "log/"), "a read by prefix at level 1 is empty"
    assert servers.get_status(0)["format_level"] == 1
    run_command("cluster", "upgrade")
    earlier_objects = list_objects()
    restart_node(1, TANDEM, is_killed=True)
    problems = collections.Counter()
    problems["no new object"] = not wait_until(lambda: list_objects() - earlier_objects, 90)
    load.stop_event.set()
    load.thread.join()

    def select_records(prefix):
        return {key: data for key, data in load.acknowledged.items() if key[0].startswith(prefix)}

    def read_replies():
        records = servers.read_records(0, [f"replies/{index}" for index in range(4)], 60)
        return sorted((records or {}).values())

    def read_follow():
        lines = follow_path.read_text().split("\n")[:-1]
        return sorted(((r["stream"], r["offset"]), r["data"]) for r in map(json.loads, lines))

    inputs, log_records = sorted(select_records("inbox/").values()), select_records("log/")
    problems["wrong replies"] = not wait_until(lambda: read_replies() == inputs, 60, 1)
    problems["wrong follow"] = not wait_until(
        lambda: read_follow() == sorted(log_records.items()), 30, 1
    )
    for node in NODES:
        records = servers.read_records(node, STREAMS + INBOXES, 60)
        problems["wrong read"] += records != load.acknowledged
        problems["ended node"] += not servers.is_running(node)
        for line in re.findall(r".*(?: ERROR |malformed|unknown field).*", servers.read_log(node)):
            problems[line[-200:]] += 1
    for host in hosts:
        problems["ended host: " + host.read_log()[-200:]] += not host.is_running()
    problems["wrong level"] = servers.get_status(0)["format_level"] != 2
    problems["stalled commits"] = load.max_stall_seconds > MAX_STALL_SECONDS
    return bool(+problems), (
        f"{len(inputs)} transactions, of which the slowest took {load.max_stall_seconds:.1f} s;"
        f" problems: {dict(+problems)}"
    )


run_scenario(run_case)
