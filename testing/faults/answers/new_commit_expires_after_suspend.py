"""The first commit after a suspend of the client's machine ends at once as EXPIRED, with an unknown
outcome.

A suspend of 70 s is staged for an idle Python client: its process is paused, its packets are
dropped, and libfaketime holds its monotonic clock back. The retry window is shortened to 20 s.
--control lets the monotonic clock run.
"""

import asyncio
import glob
import os
import signal
import subprocess
import sys
import time

import netrig

netrig.enter_namespace()
sys.path.insert(0, "clients/python/src")
import tandemlog  # noqa: E402

SUSPEND_SECONDS = 70


async def commit_on_each_line(servers):
    client = tandemlog.Client(servers)
    lines = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(lines), sys.stdin
    )
    while await lines.readline():
        start_time = time.monotonic()
        try:
            await client.commit(tandemlog.Transaction().append("agent-1", "x"))
            outcome = "committed"
        except tandemlog.TandemError as error:
            outcome = (
                f"{error.code.name} (outcome known: {error.is_outcome_known}, retryable: "
                f"{error.is_retryable})"
            )
        print(f"{outcome} after {time.monotonic() - start_time:.2f} s", flush=True)


def run_test(cluster):
    cluster.form("--partitions", "1")
    offset_file = cluster.root / "clock-offset"
    offset_file.write_text("+0")
    client = cluster.processes["client"] = subprocess.Popen(
        [sys.executable, "-B", __file__, "--client", cluster.get_addresses()],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=os.environ
        | {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0],
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_TIMESTAMP_FILE": str(offset_file),
            "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        },
    )
    print(file=client.stdin, flush=True)
    assert client.stdout.readline().startswith("committed")
    time.sleep(2)
    client.send_signal(signal.SIGSTOP)
    cluster.set_rules(None, [(0, f"tcp sport {netrig.PORT} drop")])
    deadline = time.monotonic() + SUSPEND_SECONDS
    while time.monotonic() < deadline:
        cluster.run_shell(
            0, f"bin/tandem append other x --servers {cluster.get_addresses()} > /dev/null"
        )
        time.sleep(max(0, min(5, deadline - time.monotonic())))
    if "--control" not in sys.argv:
        offset_file.write_text(f"-{SUSPEND_SECONDS}")
    print(file=client.stdin, flush=True)
    cluster.set_rules(None, [])
    client.send_signal(signal.SIGCONT)
    return client.stdout.readline().strip()


def main():
    if "--client" in sys.argv:
        return asyncio.run(commit_on_each_line(sys.argv[-1]))
    cluster = netrig.Cluster(1, ["--retry-window", "20s"], "-XX:MaxRAM=1g")
    try:
        outcome = run_test(cluster)
        assert outcome
    except Exception as error:
        print(f"NOT STAGED: {error!r}")
        return 2
    finally:
        cluster.close()
    is_bug = not outcome.startswith("committed")
    print(f"{'BUG' if is_bug else 'OK'}: the first commit after the suspend: {outcome}")
    return int(is_bug)


sys.exit(main())
