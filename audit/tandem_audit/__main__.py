"""The command line of audit/run."""

import argparse
import asyncio
import collections
import dataclasses
import logging
import os
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from .access import check_access
from .checker import check_history
from .cluster import Cluster
from .command_line import run_command
from .connection import Endpoint
from .contract import ContractCheck
from .faults import FAULTS, FaultInjector
from .history import History
from .workload import PROGRESS_TIMEOUT_SECONDS, Workload

# The end of the PID namespace's first process ends every node, however the recorder exits.
UNSHARE = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("audit/run", description="Checks a cluster's promises.")
    add = parser.add_argument
    add("--seed", type=int, default=1, help="chooses the faults and the load (default 1)")
    add("--duration", type=float, default=160, help="minimum seconds of load (default 160)")
    add("--rate", type=float, default=250, help="transactions per second (default 250)")
    add("--nodes", type=int, default=3, choices=range(3, 10), help="default 3")
    add("--faults", nargs="+", default=list(FAULTS), choices=FAULTS, help="default: all")
    add("--servers", help="HOST:PORT,... of a running cluster; injects no faults")
    add("--token-file", type=Path, help="with --servers; needs every stream right on audit/")
    add("--tls-ca", help="with --servers")
    add("--keep-files", action="store_true", help="keeps the history and logs of a passed run")
    add("--check", type=Path, metavar="HISTORY", help="only checks an earlier history.json")
    add("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


async def record_given_servers(arguments: argparse.Namespace, history: History) -> None:
    token = arguments.token_file.read_text().strip() if arguments.token_file else ""
    endpoint = Endpoint(arguments.servers.split(","), token, arguments.tls_ca)
    async with asyncio.TaskGroup() as tasks:
        workload = Workload(endpoint, history, tasks, arguments.seed, arguments.rate)
        try:
            await workload.start()
            await asyncio.sleep(arguments.duration)
            await workload.finish()
        finally:
            await workload.close()


async def record_own_cluster(
    arguments: argparse.Namespace, history: History, directory: Path
) -> None:
    cluster = Cluster(directory, arguments.nodes, history)
    await cluster.start()
    grant = "--allow=append,read,sender,manage:audit/"
    token, revoked_token = [
        (await run_command(cluster.administrator, "token", "create", name, grant)).strip()
        for name in ("audit", "revoked")
    ]
    await run_command(cluster.administrator, "token", "revoke", "revoked")
    endpoint = dataclasses.replace(cluster.administrator, credential=token)
    async with asyncio.TaskGroup() as tasks:
        watcher = tasks.create_task(cluster.watch_nodes())
        workload = Workload(endpoint, history, tasks, arguments.seed, arguments.rate)
        try:
            await workload.start()
            injector = FaultInjector(cluster, workload, history, arguments.seed)
            await injector.run(arguments.duration, arguments.faults)
            await workload.finish()
            async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
                history.failures += await check_access(endpoint, revoked_token)
                history.failures += await ContractCheck(endpoint).run()
        finally:
            await workload.close()
            watcher.cancel()
    await cluster.kill_nodes()


def report_history(history: History) -> bool:
    """Prints the counts and the violations. Returns whether the history passes."""
    outcomes = collections.Counter(each.error or each.status for each in history.submissions)
    print(f"transactions: {dict(outcomes.most_common())}")
    print(
        f"{len(history.follows)} follows, {sum(each.resume_count for each in history.follows)} "
        f"resumes, {len(history.deliveries)} deliveries, {len(history.stats)} stats, "
        f"{len(history.trims)} trims, {len(history.connection_samples)} connection samples"
    )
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
        return 0 if report_history(History.read(arguments.check)) else 1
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
            asyncio.run(record_own_cluster(arguments, history, directory))
    except Exception as error:
        traceback.print_exc()
        history.failures.append(repr(error))
    history.write(directory / "history.json")
    has_passed = report_history(history)
    if has_passed and not arguments.keep_files:
        shutil.rmtree(directory)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
