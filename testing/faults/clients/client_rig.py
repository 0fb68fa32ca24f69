"""Runs TypeScript programs beside the server processes of testing/faults/rigs/servers.py."""

import contextlib
import json
import os
import subprocess
import sys
import threading
from pathlib import Path

sys.path.insert(0, "testing/faults/rigs")
from servers import (  # noqa: F401
    IS_CONTROL,
    TANDEM,
    Servers,
    log_step,
    run_and_exit,
    wait_until,
)

CLIENT_MODULE = Path("clients/typescript/dist/src/node.js").resolve()
PRELUDE = f"""
import {{ connect, Transaction }} from {json.dumps(CLIENT_MODULE.as_uri())};
import {{ setTimeout as sleep }} from "node:timers/promises";
const input = JSON.parse(process.env.CASE_INPUT);
const printEvent = (event) => console.log(JSON.stringify(event));
"""
_resources = contextlib.ExitStack()


def build_typescript_client():
    """Compiles the client unless its output is newer than all its sources."""
    sources = Path("clients/typescript/src").rglob("*.ts")
    newest_time = max(path.stat().st_mtime for path in sources)
    if not CLIENT_MODULE.exists() or CLIENT_MODULE.stat().st_mtime < newest_time:
        environment = os.environ | {"npm_config_prefer_offline": "true"}
        subprocess.run(["bin/build-typescript"], check=True, env=environment, timeout=120)


def start_process(command, **options):
    """Starts a process that `run_scenario` kills at the end."""
    process = subprocess.Popen(command, text=True, **options)
    _resources.callback(process.wait)
    _resources.callback(process.kill)
    return process


class JsonProcess:
    """A process whose output lines are JSON objects, which accumulate in `events`."""

    def __init__(self, command, **options):
        self.process = start_process(command, stdout=subprocess.PIPE, **options)
        self.events = []
        self.reader = threading.Thread(target=self.collect_events, daemon=True)
        self.reader.start()

    def collect_events(self):
        for line in self.process.stdout:
            self.events.append(json.loads(line))

    def list_values(self, field):
        return [event[field] for event in list(self.events) if field in event]

    def wait_for_exit(self, timeout_seconds):
        exit_code = self.process.wait(timeout_seconds)
        self.reader.join()
        return exit_code


def start_node_program(source, **input_values):
    """Runs `source` in Node.js, with `connect`, `Transaction`, `input` and `printEvent` defined."""
    build_typescript_client()
    return JsonProcess(
        ["node", "--input-type=module", "--eval", PRELUDE + source],
        stdin=subprocess.PIPE,
        env=os.environ | {"CASE_INPUT": json.dumps(input_values)},
    )


def run_scenario(scenario):
    def list_resources():
        yield _resources
        yield from Servers.instances

    run_and_exit(scenario, list_resources())
