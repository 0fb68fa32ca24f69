"""A running TypeScript follow stays silent for good after its cluster was re-created.

One node is stopped, its data is deleted, and a new cluster forms at the same address. The follow
must end with an error, as `tandem follow` beside it does. --control restarts the node with its
data, so that the follow gets the next record.
"""

import subprocess

import client_rig as rig

TIMEOUT_SECONDS = 45
PROGRAM = """
const client = await connect(input.addresses);
try {
  for await (const record of client.follow("inbox")) printEvent({ text: record.text });
  printEvent({ end: "normal" });
} catch (error) {
  printEvent({ end: error.code });
}
"""


def run_case():
    servers = rig.Servers()
    servers.form_cluster([0], "--partitions", "4")
    address = servers.get_address(0)
    assert servers.run_command([0], "append", "inbox", "before").returncode == 0
    client = rig.start_node_program(PROGRAM, addresses=address)
    command = rig.JsonProcess(
        [rig.TANDEM, "follow", "inbox", "--json", "--servers", address], stderr=subprocess.DEVNULL
    )
    assert rig.wait_until(lambda: client.events and command.events, 30), "no first record"
    servers.stop_nodes([0])
    if rig.IS_CONTROL:
        servers.start_nodes([0], join=[0])
        assert servers.wait_healthy(0)
    else:
        servers.delete_data([0])
        servers.clear_continuity([0])
        servers.form_cluster([0], "--partitions", "4")
    for data in ("after-1", "after-2"):
        assert servers.run_command([0], "append", "inbox", data).returncode == 0
    rig.wait_until(lambda: len(client.events) > 1, TIMEOUT_SECONDS)
    events = client.events[1:]
    is_correct = (
        events[:1] == [{"text": "after-1"}]
        if rig.IS_CONTROL
        else len(events) == 1 and events[0].get("end") not in (None, "normal")
    )
    return not is_correct, (
        f"within {TIMEOUT_SECONDS} s the TypeScript follow reported {events or 'nothing'}; "
        f"the exit code of tandem follow is {command.process.poll()}"
    )


rig.run_scenario(run_case)
