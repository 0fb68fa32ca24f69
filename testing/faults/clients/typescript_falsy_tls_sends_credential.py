"""With `tls: false` or `tls: null`, the TypeScript client sends its credential in plaintext.

The address is beyond loopback, and `allowPlaintextCredential` is not set, so `connect` must throw.
The script adds that address to its own network namespace, and records what arrives there.
--control omits the setting `tls`.
"""

import socket
import subprocess
import threading

import client_rig as rig

HOST = "192.0.2.1"
CREDENTIAL = "example-credential-0123456789"
PROGRAM = """
for (const settings of input.settingsList) {
  const credential = `${input.credential}-${JSON.stringify(settings)}`;
  await connect(input.addresses, { ...settings, credential, timeoutMs: 1000 }).catch((error) =>
    printEvent({ credential, settings, error: error.code ?? error.name }),
  );
}
"""


def record_connections(listener, received):
    while True:
        connection, _ = listener.accept()
        with connection:
            received.append(connection.recv(65536))


def run_case():
    subprocess.run(["ip", "address", "add", f"{HOST}/32", "dev", "lo"], check=True)
    listener, received = socket.create_server((HOST, 0)), []
    threading.Thread(target=record_connections, args=(listener, received), daemon=True).start()
    settings_list = [{}] if rig.IS_CONTROL else [{"tls": False}, {"tls": None}]
    client = rig.start_node_program(
        PROGRAM,
        addresses=f"{HOST}:{listener.getsockname()[1]}",
        credential=CREDENTIAL,
        settingsList=settings_list,
    )
    assert client.wait_for_exit(30) == 0
    assert len(client.events) == len(settings_list)
    leaks = [
        event["settings"]
        for event in client.events
        if any(event["credential"].encode() in data for data in received)
    ]
    return bool(leaks), (
        f"{len(leaks)} of {len(settings_list)} settings sent the credential in plaintext: {leaks}; "
        f"connect ended with {client.list_values('error')}"
    )


rig.run_scenario(run_case)
