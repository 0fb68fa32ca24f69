"""A backlog of small inputs with large replies must not exhaust a host, or stop its heartbeats.

600 inboxes each have one input of 12 bytes, whose handler at once returns a reply of 500 KB. A
Java host has the heap of mixed_group.py, 256 MB. It must answer them, and stay a member.
--control puts the same inputs into 10 inboxes. Options: --language java|python|typescript, and
--previous for a host of release 0.3.0.
"""

import contextlib
import sys

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    count_records,
    get_option,
    read_dead_letters,
    run_scenario,
    send_inputs,
    wait_for,
)
from previous_release import find_previous_release

import tandemlog

LANGUAGE = get_option("--language", "java")
INPUT_COUNT = get_option("--inputs", 600)
INBOX_COUNT = 10 if IS_CONTROL else INPUT_COUNT
MAX_RESIDENT_MEGABYTES = 400


def read_peak_megabytes(host):
    with open(f"/proc/{host.process.pid}/status") as status:
        return next((int(line.split()[1]) >> 10 for line in status if "VmHWM" in line), 0)


async def run_case():
    cluster = Cluster(1).form_cluster()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        inputs = [
            (f"inbox/{index % INBOX_COUNT}", "reply 500000", f"out/{index % INBOX_COUNT}")
            for index in range(INPUT_COUNT)
        ]
        await send_inputs(client, inputs)
        with contextlib.chdir(find_previous_release() if "--previous" in sys.argv else "."):
            host = Host(cluster, LANGUAGE, java_heap="256m")

        async def is_finished():
            return not host.is_running() or await count_records(client, "out/") == INPUT_COUNT

        await wait_for(is_finished, 60, 0.5)
        reply_count = await count_records(client, "out/")
        dead_letters = await read_dead_letters(client)
    error_count = host.read_log().count("OutOfMemoryError")
    peak_megabytes = read_peak_megabytes(host) if host.is_running() else 0
    is_large = LANGUAGE != "java" and peak_megabytes > MAX_RESIDENT_MEGABYTES
    return reply_count < INPUT_COUNT or error_count or is_large, (
        f"{reply_count} of {INPUT_COUNT} replies; {len(host.list_runs())} calls of the handler;"
        f" {len(dead_letters)} dead letters {list(dead_letters.values())[:1]}; {error_count}"
        f" OutOfMemoryErrors; the {LANGUAGE} host's peak is {peak_megabytes} MB, and its exit code"
        f" {host.process.poll()}"
    )


run_scenario(run_case)
