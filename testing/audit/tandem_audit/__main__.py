"""The command line of testing/audit/run."""

import argparse
import asyncio
import collections
import contextlib
import dataclasses
import logging
import os
import random
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections.abc import Awaitable, Callable, Coroutine
from pathlib import Path

from .access import check_access
from .checker import check_history
from .cluster import Cluster
from .command_line import run_command
from .connection import Endpoint, run_in_background
from .contract import ContractCheck
from .external import read_connection_log, read_fault_log
from .faults import FAULTS, FaultInjector
from .history import History
from .membership import MembershipObserver
from .minority import describe_minorities
from .status_recorder import record_status_and_commits
from .status_rules import describe_status_periods
from .workload import PROGRESS_TIMEOUT_SECONDS, Workload

# The end of the PID namespace's first process ends every node, however the recorder exits.
UNSHARE = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "testing/audit/run", description="Checks a cluster's promises."
    )
    add = parser.add_argument
    add("--seed", type=int, default=1, help="chooses the faults and the load (default 1)")
    add("--duration", type=float, default=160, help="minimum seconds of load (default 160)")
    add("--rate", type=float, default=250, help="transactions per second (default 250)")
    add("--nodes", type=int, default=3, choices=range(3, 10), help="default 3")
    add("--faults", nargs="+", default=list(FAULTS), choices=FAULTS, help="default: all")
    add("--servers", help="HOST:PORT,... of a running cluster; injects no faults")
    add("--secret-file", type=Path, help="with --servers; the run creates two tokens")
    add("--tls-ca", help="with --servers")
    add("--fault-log", type=Path, help="the faults that were injected from outside")
    add(
        "--connection-logs",
        type=Path,
        nargs="+",
        default=[],
        help="from testing/audit/sample-connections",
    )
    add("--keep-files", action="store_true", help="keeps the history and logs of a passed run")
    add("--check", type=Path, metavar="HISTORY", help="only checks an earlier history.json")
    add("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


async def create_tokens(administrator: Endpoint) -> tuple[str, str]:
    """Returns a valid token and a revoked one."""
    names = [f"audit-{time.time_ns():x}-{kind}" for kind in ("valid", "revoked")]
    grant = "--allow=append,read,sender,manage:audit/"
    token, revoked_token = [
        (await run_command(administrator, "token", "create", name, grant)).strip() for name in names
    ]
    await run_command(administrator, "token", "revoke", names[1])
    return token, revoked_token


async def record_workload(
    arguments: argparse.Namespace,
    history: History,
    administrator: Endpoint,
    watch_cluster: Callable[[], Coroutine[None, None, None]],
    run_faults: Callable[[Workload], Awaitable[None]],
) -> None:
    is_secured = bool(administrator.credential)
    token, revoked_token = await create_tokens(administrator) if is_secured else ("", "")
    endpoint = dataclasses.replace(administrator, credential=token)
    async with asyncio.TaskGroup() as tasks:
        watcher = tasks.create_task(watch_cluster())
        workload = Workload(endpoint, history, tasks, arguments.seed, arguments.rate)
        try:
            await workload.start()
            await run_faults(workload)
            await workload.finish_load()
            addresses = await MembershipObserver(administrator, history).wait_until_healthy()
            endpoint = dataclasses.replace(endpoint, addresses=addresses)
            async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
                if is_secured:
                    history.failures += await check_access(endpoint, revoked_token)
                history.failures += await ContractCheck(endpoint).run()
        finally:
            await workload.close()
            watcher.cancel()


async def record_given_servers(arguments: argparse.Namespace, history: History) -> None:
    secret = arguments.secret_file.read_text().strip() if arguments.secret_file else ""
    administrator = Endpoint(arguments.servers.split(","), secret, arguments.tls_ca)

    async def wait_for_faults(workload: Workload) -> None:
        workload.probe_nodes(administrator.addresses)
        terminated = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, terminated.set)
        print("the load is running", flush=True)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(terminated.wait(), arguments.duration)

    observer = MembershipObserver(administrator, history)
    await record_workload(arguments, history, administrator, observer.watch_health, wait_for_faults)


async def record_own_cluster(
    arguments: argparse.Namespace, history: History, directory: Path, memory_directory: Path
) -> None:
    cluster = Cluster(directory, memory_directory, arguments.nodes, history)

    async def inject_faults(workload: Workload) -> None:
        injector = FaultInjector(cluster, workload, history, random.Random(arguments.seed))
        async with run_in_background(record_status_and_commits(cluster, history)):
            await injector.run(arguments.duration, arguments.faults)

    await cluster.start()
    await record_workload(
        arguments, history, cluster.administrator, cluster.watch_nodes, inject_faults
    )
    await cluster.kill_nodes()
    for path in directory.rglob("server.log"):
        if b"is inconsistent after entry" in path.read_bytes():
            history.failures.append(f"{path} reports an inconsistent replica")


def report_history(history: History, arguments: argparse.Namespace) -> bool:
    """Prints the counts and the violations. Returns whether the history passes."""
    if arguments.fault_log:
        read_fault_log(arguments.fault_log, history)
    for path in arguments.connection_logs:
        read_connection_log(path, history)
    print(f"faults: {dict(collections.Counter(each.name for each in history.faults))}")
    outcomes = collections.Counter(each.error or each.status for each in history.submissions)
    print(f"transactions: {dict(outcomes.most_common())}")
    print(
        f"{len(history.follows)} follows, {sum(each.resume_count for each in history.follows)} "
        f"resumes, {len(history.deliveries)} deliveries, {len(history.stats)} stats, "
        f"{len(history.trims)} trims, {len(history.connection_samples)} connection samples"
    )
    read_outcomes = collections.Counter(each.error or "complete" for each in history.reads)
    print(f"reads during trims: {dict(read_outcomes.most_common())}")
    print(
        f"{len(history.listings)} listings, {len(history.group_snapshots)} snapshots of "
        f"{len(history.stream_changes)} ordered changes, "
        f"{sum(each.session_count for each in history.revoked_token_uses)} uses of revoked tokens"
    )
    print(describe_status_periods(history))
    for description in describe_minorities(history):
        print(description)
    violations = check_history(history)
    counts: collections.Counter[str] = collections.Counter()
    for rule, description in violations:
        counts[rule] += 1
        if counts[rule] <= 3:
            print(f"VIOLATION {rule}: {description}")
    print(f"FAILED: {dict(counts)}" if violations else "PASSED: 0 violations")
    return not violations


def main() -> int:
    arguments = parse_arguments()
    if arguments.check:
        return 0 if report_history(History.read(arguments.check), arguments) else 1
    if not arguments.servers and not arguments.in_namespace:
        command = [*UNSHARE.split(), sys.executable, "-um", "tandem_audit", "--in-namespace"]
        os.execvp(command[0], command + sys.argv[1:])
    directory = Path(tempfile.mkdtemp(prefix="tandem-audit-"))
    print(f"seed {arguments.seed}, files in {directory}")
    # asyncio warns of writes to a socket whose node was killed.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    history = History()
    try:
        if arguments.servers:
            asyncio.run(record_given_servers(arguments, history))
        else:
            with tempfile.TemporaryDirectory(prefix="tandem-audit-", dir="/dev/shm") as memory_path:
                asyncio.run(record_own_cluster(arguments, history, directory, Path(memory_path)))
    except Exception as error:
        traceback.print_exc()
        history.failures.append(repr(error))
    history.write(directory / "history.json")
    has_passed = report_history(history, arguments)
    if has_passed and not arguments.keep_files:
        shutil.rmtree(directory)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
