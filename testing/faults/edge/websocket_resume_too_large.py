"""A WebSocket message over 2 MiB must get an `error` event, and a follow must be resumable
(docs/guide/http.md, WebSocket).

The example of docs/guide/http.md runs in Node.js, with 40,000 streams that are named by UUIDs. The
node
restarts once. --control uses 20,000 streams.
"""

import json
import re
import signal
import subprocess
import uuid
from pathlib import Path

from rig import IS_CONTROL, Cluster, run_scenario, wait_until

STREAM_COUNT = 20_000 if IS_CONTROL else 40_000

# Reports what the example ignores.
OBSERVER = """
globalThis.WebSocket = class extends WebSocket {
  constructor(url) {
    super(url);
    this.addEventListener("close", ({ code }) => console.log("close code", code));
    this.addEventListener("message", ({ data }) => data.includes('"type":"error"') && console.log("error event"));
    // Node.js 20 fires no close event after a failed handshake, unlike a browser.
    let isOpened = false;
    this.addEventListener("open", () => (isOpened = true));
    this.addEventListener("error", () => { if (!isOpened) { const listener = this.onclose; this.onclose = null; listener?.(); } });
  }
};
"""  # noqa: E501


def run():
    cluster = Cluster(1).form_cluster()
    streams = [str(uuid.uuid4()) for _ in range(STREAM_COUNT)]

    def append_to_all(data):
        lines = "".join(
            json.dumps({"appends": [{"stream": stream, "data": data}]}) + "\n" for stream in streams
        )
        assert cluster.run_cli("commit", stdin=lines).returncode == 0

    example = re.search(r"```js\n(.*?)```", Path("docs/guide/http.md").read_text(), re.DOTALL)[1]
    example = example.replace(
        '{ "agent-1": 0, "agent-2": 0 }', json.dumps(dict.fromkeys(streams, 0))
    )
    (cluster.root / "example.js").write_text(
        OBSERVER + example.replace("localhost:8400", f"127.0.0.1:{cluster.get_http_port(0)}")
    )
    output_file = cluster.root / "output"
    with output_file.open("w") as output:
        cluster.other_processes.append(
            subprocess.Popen(
                ["node", "--experimental-websocket", cluster.root / "example.js"],
                stdout=output,
                stderr=output,
            )
        )
    append_to_all("first")
    assert wait_until(lambda: output_file.read_text().count(" first\n") == STREAM_COUNT, 50), (
        output_file.read_text()[-500:]
    )
    cluster.send_signal(0, signal.SIGTERM)
    cluster.start_nodes(0)
    assert cluster.wait_until_healthy()
    append_to_all("second")
    wait_until(lambda: output_file.read_text().count(" second\n") == STREAM_COUNT, 30)
    text = output_file.read_text()
    record_count, error_count = text.count(" second\n"), text.count("error event")
    print("close codes:", re.findall(r"close code (\d+)", text))
    return (
        record_count < STREAM_COUNT and error_count == 0,
        f"after the restart: {record_count} of {STREAM_COUNT} records, {error_count} error events",
    )


run_scenario(run)
