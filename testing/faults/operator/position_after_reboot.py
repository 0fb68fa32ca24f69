"""A position must stay valid if its follow has continued through a reboot that lost nothing.

The position is that of the last record that `tandem follow --json` has printed.
--control restarts the nodes without a reboot.
"""

import re
import subprocess

from rig import IS_CONTROL, TANDEM, Servers, run_scenario, wait_until

NODES = [0, 1, 2]
STREAMS = ["inbox", "outbox"]


def check_position() -> tuple[bool, str]:
    servers = Servers()
    servers.form_cluster(NODES)
    path = servers.root / "follow-output"
    command = [TANDEM, "follow", "inbox", "--json", "--servers", servers.get_addresses(NODES)]
    with path.open("w") as output:
        follow = subprocess.Popen(command, stdout=output, stderr=output)
    try:
        assert servers.commit_exchanges(0, "before", 1, STREAMS)
        assert wait_until(lambda: "before-0" in path.read_text(), 20)
        servers.kill_nodes(NODES)
        if not IS_CONTROL:
            servers.clear_continuity(NODES)
        servers.start_nodes(NODES)
        assert servers.wait_healthy(0)
        assert servers.commit_exchanges(0, "after", 1, STREAMS)
        assert wait_until(lambda: "after-0" in path.read_text(), 20)
    finally:
        follow.kill()
    assert servers.commit_exchanges(0, "last", 1, STREAMS)
    position = re.findall(r'"next_position":"(2@\w+)"', path.read_text())[0]
    result = servers.show_command(
        NODES, "follow", "inbox", "--from", position, "--max-records", "1", timeout=20
    )
    return "last-0" not in result.stdout, f"follow --from {position} exits with {result.returncode}"


run_scenario(check_position)
