"""The end of an outage must not drop the backlog of a TypeScript producer that uses backpressure.

Three nodes have one replica per partition. One is killed, and restarted after 10 s. The client's
only producer calls waitWritable, and appends 6,000 records of 16 KB to streams on that node. Its
timeout is 120 s, so all must commit. --control restarts the node at once, before the producer
starts. Options: --streams, and --module for the client of another checkout.
"""

import json
import time

import client_rig as rig
from loopback import get_option, get_partition

PROGRAM = """
const { randomBytes } = await import("node:crypto");
const client = await connect(input.addresses, { timeoutMs: 120_000 });
const [data, counts, calls, firstTimes] = [randomBytes(16_000), {}, [], {}];
const countResult = (name) => {
  counts[name] = (counts[name] ?? 0) + 1;
  firstTimes[name] ??= Date.now() / 1000;
};
for (let index = 0; index < 6000; index++) {
  await client.waitWritable();
  const call = client.append(input.streams[index % input.streams.length], data);
  calls.push(call.then(() => countResult("committed"), (error) => countResult(error.code)));
}
await Promise.all(calls);
printEvent({ counts, firstTimes });
await client.close();
"""


def run_case():
    if module := get_option("--module", ""):
        rig.PRELUDE = rig.PRELUDE.replace(str(rig.CLIENT_MODULE), module)
    servers = rig.Servers()
    servers.form_cluster(range(3), "--partitions", "6", "--replicas", "1")
    status = json.loads(servers.run_command([0], "status", "--json", "--partitions").stdout)
    node_id = next(n["id"] for n in status["nodes"] if n["address"] == servers.get_address(2))
    partition = next(p["id"] for p in status["partitions"] if p["replicas"] == [node_id])
    names = (f"stream-{index}" for index in range(100_000))
    streams = [name for name in names if get_partition(name, 6) == partition]
    streams = streams[: get_option("--streams", 20)]
    servers.kill_nodes([2])
    if rig.IS_CONTROL:
        servers.start_nodes([2])
        time.sleep(3)
        assert servers.wait_healthy(0)
    time.sleep(2)
    client = rig.start_node_program(PROGRAM, addresses=servers.get_address(0), streams=streams)
    time.sleep(10)
    restart_time = time.time()
    if not rig.IS_CONTROL:
        servers.start_nodes([2])
    assert client.wait_for_exit(150) == 0
    counts, first_times = client.events[0]["counts"], client.events[0]["firstTimes"]
    delays = {name: round(value - restart_time, 2) for name, value in first_times.items()}
    return counts.get("committed") != 6000, (
        f"the commits ended as {counts}; the first of each came {delays} s after the restart"
    )


rig.run_scenario(run_case)
