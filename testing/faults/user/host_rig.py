"""Runs host.py, host.mjs or Host.java beside a cluster of the rig servers.py."""

import glob
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, "testing/faults/rigs")
from common import log_step, wait_until  # noqa: F401
from servers import IS_CONTROL, TANDEM, Servers, run_scenario  # noqa: F401

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
subprocess.run(["ip", "link", "set", "lo", "up"], check=False)


def get_option(name, default):
    return sys.argv[sys.argv.index(name) + 1] if name in sys.argv else default


def get_java_command():
    script = 'source bin/find-jdk.sh; echo "$JAVA_HOME/bin/java"'
    return subprocess.check_output(["bash", "-c", script], text=True).strip()


def get_host_command(language):
    if language == "python":
        return [sys.executable, SCRIPT_DIRECTORY / "host.py"]
    if language == "typescript":
        if not Path("clients/typescript/dist/src/node.js").exists():
            subprocess.run(["bin/build-typescript"], check=True, stdout=subprocess.DEVNULL)
        return ["node", SCRIPT_DIRECTORY / "host.mjs"]
    jars = max(glob.glob(".build/*/lib"), key=os.path.getmtime) + "/*"
    options = ["-Xmx300m", "--enable-native-access=ALL-UNNAMED", "-cp", jars]
    source = "GatedAgent.java" if language == "agent" else "Host.java"
    return [get_java_command(), *options, SCRIPT_DIRECTORY / source]


class Host:
    """One host process. `run_scenario` kills it at the end."""

    def __init__(self, servers, language, *arguments):
        self.log_path = servers.root / f"host-{len(Servers.instances)}.log"
        command = [*get_host_command(language), *arguments]
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log)
        Servers.instances.insert(0, self)
        assert wait_until(lambda: "joined\n" in self.read_log(), 40), self.read_log()

    def is_running(self):
        return self.process.poll() is None

    def read_log(self):
        return self.log_path.read_text(errors="replace")

    def close(self):
        self.process.kill()
        self.process.wait()
