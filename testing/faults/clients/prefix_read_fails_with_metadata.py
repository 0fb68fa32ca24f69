"""A read by prefix, and a listing of lags, fail for good if the streams have much metadata.

Each of 10,000 streams has one record and 3,500 bytes of metadata, which is below the limit of 4
KiB. The calls promise any number of streams, and return no metadata. --control sets 100 bytes.
"""

import json

import client_rig as rig

STREAM_COUNT = 10_000
PROGRAM = """
const client = await connect(input.addresses);
const metadata = { summary: "x".repeat(input.metadataBytes) };
for (let start = 0; start < input.streamCount; start += 500) {
  const transaction = new Transaction();
  for (let index = start; index < start + 500; index++) {
    transaction.append(`job/${index}`, "result").setMetadata(`job/${index}`, metadata);
  }
  await client.commit(transaction);
}
async function countRecords() {
  let count = 0;
  for await (const _ of client.readPrefix("job/")) count++;
  return count;
}
const countLags = async () => (await client.listLags("job/", "position")).length;
printEvent({
  "TypeScript readPrefix": await countRecords().catch((error) => error.code),
  "TypeScript listLags": await countLags().catch((error) => error.code),
});
await client.close();
"""


def run_case():
    servers = rig.Servers()
    servers.java_options = "-XX:MaxRAM=4g"
    servers.form_cluster([0], "--partitions", "4")
    client = rig.start_node_program(
        PROGRAM,
        addresses=servers.get_address(0),
        streamCount=STREAM_COUNT,
        metadataBytes=100 if rig.IS_CONTROL else 3500,
    )
    assert client.wait_for_exit(120) == 0
    results = client.events[0]
    for arguments in (["read"], ["lag", "--cursor", "position", "--limit", str(STREAM_COUNT)]):
        result = servers.run_command([0], *arguments, "--prefix", "job/", "--json")
        is_complete = result.returncode == 0
        results[f"tandem {arguments[0]}"] = (
            len(result.stdout.splitlines())
            if is_complete
            else result.stderr.strip().splitlines()[-1]
        )
    return any(count != STREAM_COUNT for count in results.values()), (
        f"expected {STREAM_COUNT} results of each call, and got {json.dumps(results)}"
    )


rig.run_scenario(run_case)
