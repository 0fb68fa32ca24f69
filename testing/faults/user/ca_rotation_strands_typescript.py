"""After the documented rotation of the CA, a TypeScript host stops at its next reconnect, silently.

The script rotates the CA as docs/operations/security.md says, and then does a rolling restart. The
host must answer a new input, or report an error.

--language python|java|typescript selects the host, which is TypeScript by default.
--control renews the certificates under the same CA.
"""

import json
import os
import shutil
import subprocess
import time

from host_rig import (
    IS_CONTROL,
    TANDEM,
    Host,
    Servers,
    get_option,
    log_step,
    run_scenario,
    wait_until,
)

NODES = [0, 1, 2]
OBSERVATION_SECONDS = 75
RELOAD_SECONDS = 3


def run_case():
    servers = Servers()
    root = servers.root

    def create_certificates(directory):
        command = [TANDEM, "tls", "create", "--dir", root / directory, "node,127.0.0.1"]
        subprocess.run(command, check=True, capture_output=True)

    def install_certificate(directory):
        for name in ("node.pem", "node-key.pem"):
            shutil.copy(root / directory / name, root / name)

    def write_ca_file(*directories):
        certificates = [(root / directory / "ca.pem").read_text() for directory in directories]
        (root / "ca.pem").write_text("".join(certificates))

    def run_json(*arguments):
        return json.loads(servers.run_command(NODES, *arguments, "--json").stdout or "{}")

    def wait_healthy():
        assert wait_until(lambda: run_json("status").get("healthy"), 90), "not healthy"

    def send_input():
        result = servers.run_command(NODES, "append", "inbox/1", "input", "--sender", "replies")
        assert result.returncode == 0, result.stderr

    def count_replies():
        return run_json("stat", "replies").get("next_offset")

    create_certificates("old")
    install_certificate("old")
    write_ca_file("old")
    (root / "secret").write_text(os.urandom(24).hex())
    (root / "gate").touch()
    os.environ |= {
        "TANDEM_SECRET_FILE": str(root / "secret"),
        "TANDEM_TLS_CA": str(root / "ca.pem"),
    }
    servers.options += [
        "--tls-cert",
        str(root / "node.pem"),
        "--tls-key",
        str(root / "node-key.pem"),
    ]
    servers.start_nodes(NODES)
    servers.initialize(NODES, "--partitions", "6")
    grant = "append,read,sender:"
    token = servers.run_command(NODES, "token", "create", "hosts", "--allow", grant).stdout.strip()
    language = get_option("--language", "typescript")
    host = Host(
        servers, language, servers.get_addresses(NODES), root / "gate", root / "ca.pem", token
    )

    log_step("rotating")
    directory = "old" if IS_CONTROL else "new"
    create_certificates(directory)
    write_ca_file("old", directory)
    time.sleep(RELOAD_SECONDS)
    install_certificate(directory)
    time.sleep(RELOAD_SECONDS)
    write_ca_file(directory)
    time.sleep(RELOAD_SECONDS)
    send_input()
    assert wait_until(lambda: count_replies() == 1, 20), "no reply before the restarts"

    log_step("restarting one node at a time")
    for node in NODES:
        servers.stop_nodes([node])
        servers.start_nodes([node])
        wait_healthy()
    send_input()

    def is_settled():
        has_reported = not host.is_running() or "certificate" in host.read_log().lower()
        return has_reported or count_replies() == 2

    has_settled = wait_until(is_settled, OBSERVATION_SECONDS, interval=1)
    state = "runs" if host.is_running() else "has ended"
    log = host.read_log()[-300:]
    return (
        not has_settled,
        f"{count_replies()} of 2 inputs have a reply; the host {state}, and its log is {log!r}",
    )


run_scenario(run_case)
