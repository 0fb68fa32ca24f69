"""A TypeScript prefix follow delivers nothing of some streams while others keep its buffer half
full.

Forty streams have a backlog of 4,000 records of 2 KB each, and the consumer takes about 2,000
records a second. Twenty further streams get one record each when the follow opens. Each of the 60
streams must yield a record in every 15 s while it has one. --control raises `followBufferBytes` to
256 MiB, so that the buffer never fills.
"""

import client_rig as rig

MAX_WAIT_SECONDS = 15
PROGRAM = """
const client = await connect(input.addresses, input.settings);
const writer = await connect(input.addresses);
const data = "x".repeat(2000);
const remainingCounts = new Map();
for (let index = 0; index < 40; index++) {
  const transaction = new Transaction();
  for (let count = 0; count < input.backlogCount; count++)
    transaction.append(`job/busy-${index}`, data);
  await writer.commit(transaction);
  remainingCounts.set(`job/busy-${index}`, input.backlogCount);
}
const follow = client.followPrefix("job/");
await follow.waitOpened();
for (let index = 0; index < 20; index++) {
  await writer.append(`job/quiet-${index}`, "alert");
  remainingCounts.set(`job/quiet-${index}`, 1);
}
const lastTimes = new Map([...remainingCounts.keys()].map((stream) => [stream, performance.now()]));
const [maxWaits, startTime] = [{}, performance.now()];
let recordCount = 0;
for await (const event of follow) {
  if (event.type !== "record") continue;
  const [{ stream }, now] = [event, performance.now()];
  maxWaits[stream] = Math.max(maxWaits[stream] ?? 0, (now - lastTimes.get(stream)) / 1000);
  lastTimes.set(stream, now);
  remainingCounts.set(stream, remainingCounts.get(stream) - 1);
  if (remainingCounts.get(stream) === 0) remainingCounts.delete(stream);
  if (remainingCounts.size === 0) break;
  if (++recordCount % 10 === 0) await sleep(4);
}
printEvent({ maxWaits, seconds: (performance.now() - startTime) / 1000 });
await Promise.all([client.close(), writer.close()]);
"""


def run_case():
    servers = rig.Servers()
    servers.form_cluster([0], "--partitions", "4")
    client = rig.start_node_program(
        PROGRAM,
        addresses=servers.get_address(0),
        backlogCount=4000,
        settings={"followBufferBytes": 256 << 20} if rig.IS_CONTROL else {},
    )
    assert client.wait_for_exit(240) == 0
    waits, seconds = client.events[0]["maxWaits"], client.events[0]["seconds"]
    starved = [stream for stream, wait in waits.items() if wait > MAX_WAIT_SECONDS]
    quiet_waits = [wait for stream, wait in waits.items() if "quiet" in stream]
    return bool(starved), (
        f"{len(starved)} of {len(waits)} streams got no record for over {MAX_WAIT_SECONDS}"
        f" s, up to "
        f"{max(waits.values()):.0f} s of the run's {seconds:.0f} s; the single records waited "
        f"{min(quiet_waits):.1f} to {max(quiet_waits):.1f} s"
    )


rig.run_scenario(run_case)
