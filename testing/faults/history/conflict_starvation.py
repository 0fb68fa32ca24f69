#!/usr/bin/env python3
"""`tandem commit` pipelines a steady flow of transactions on one stream, and another client commits
once on it. There is no fault.

Usage: conflict_starvation.py [cursor|append|offset] [--control]
  cursor  The flow checks and advances a cursor, and the other client sets it. The set must commit.
  (Control: the flow only checks.)
  append  The flow appends with expected offsets, and the other client sends a plain exchange. It
  must commit. (Control: no expected offsets.)
  offset  The flow sends plain exchanges, and the other client expects offset 0. It must get
  CONDITION_FAILED. (Control: another receiver.)
Exit codes: 0 every answer came within 5 s, 1 one did not, 2 the set-up failed.
"""

import asyncio
import itertools
import json
import os
import subprocess
import sys
import threading
import time
import traceback

import netrig

sys.path.insert(0, "clients/python/src")
import tandemlog
from tandemlog import TandemError, Transaction

CASE, IS_CONTROL = (
    next((word for word in sys.argv[1:] if word[0] != "-"), "cursor"),
    "--control" in sys.argv,
)
LINES_PER_SECOND, TIMEOUT_SECONDS, ROUND_COUNT = (
    int(os.environ.get("LINES_PER_SECOND", "5000")),
    20,
    4,
)


def create_line(inbox, index):
    if CASE == "offset":
        return {
            "appends": [
                {"stream": f"agent-{index % 6250}", "data": "receipt"},
                {"stream": "elsewhere" if IS_CONTROL else inbox, "data": "result"},
            ]
        }
    line = {
        "sender": inbox,
        "appends": [
            {"stream": f"receiver-{(index + step) % 50}", "data": "reply"} for step in (0, 1)
        ],
    }
    if CASE == "append":
        line["appends"].append(
            {
                "stream": inbox,
                "data": "receipt",
                "expected_offset": None if IS_CONTROL else index + 1,
            }
        )
    else:
        line["cursors"] = [
            {
                "stream": inbox,
                "name": "position",
                **({"expect": 0} if IS_CONTROL else {"expect": index, "set": index + 1}),
            }
        ]
    return line


def create_other_transaction(inbox):
    if CASE == "cursor":
        return Transaction(sender="other").set_cursor(inbox, "position", -1)
    return (
        Transaction()
        .append("other", "receipt")
        .append(inbox, "result", expected_offset=0 if CASE == "offset" else None)
    )


def write_lines(process, inbox):
    start = time.monotonic()
    try:
        for index in itertools.count():
            while index > (time.monotonic() - start) * LINES_PER_SECOND:
                time.sleep(0.0003)
            process.stdin.write(json.dumps(create_line(inbox, index)).encode() + b"\n")
    except OSError:
        pass


async def run_scenario():
    async with tandemlog.connect(cluster.get_addresses()) as client:
        results = []
        for inbox in (f"inbox-{index}" for index in range(ROUND_COUNT)):
            await client.commit(Transaction().append(inbox, "first"))
            process = subprocess.Popen(
                ["bin/tandem", "commit", "--servers", cluster.get_addresses()],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                bufsize=0,
            )
            try:
                threading.Thread(target=write_lines, args=(process, inbox), daemon=True).start()
                await asyncio.sleep(8 if results else 25)  # Cold JVMs leave gaps in the flow.
                assert process.poll() is None, "the flow has ended"
                start, outcome, abort_count = (
                    time.monotonic(),
                    "committed",
                    client.statistics.aborts,
                )
                try:
                    await client.commit(create_other_transaction(inbox), timeout=TIMEOUT_SECONDS)
                except TandemError as error:
                    outcome = error.code.name
                results.append((outcome, round(time.monotonic() - start, 2)))
                start = time.monotonic()
                await client.commit(
                    Transaction().append("unrelated-1", "receipt").append("unrelated-2", "result")
                )
                print(
                    f"{inbox}: {results[-1]} after {client.statistics.aborts - abort_count} "
                    f"aborts; an unrelated exchange took {time.monotonic() - start:.3f} s"
                )
            finally:
                process.kill()
                process.wait()
        is_broken = any(
            outcome != ("CONDITION_FAILED" if CASE == "offset" else "committed") or seconds > 5
            for outcome, seconds in results
        )
        return (
            int(is_broken),
            f"{'BROKEN' if is_broken else 'held'}: (outcome, seconds) of the other client's "
            f"commits: {results}",
        )


netrig.enter_namespace()
cluster = netrig.Cluster(3)
try:
    cluster.form()
    exit_code, verdict = asyncio.run(run_scenario())
except Exception as error:
    traceback.print_exc()
    exit_code, verdict = 2, f"inconclusive: {error!r}"
finally:
    cluster.close()
print(verdict)
sys.exit(exit_code)
