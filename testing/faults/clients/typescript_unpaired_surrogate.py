"""The TypeScript client acknowledges text with an unpaired surrogate, and stores other text.

A tool result is cut into two records with `slice`, in the middle of an emoji. The parts also go
into a header and into metadata. Each commit must be refused, as in Java, Python and HTTP, or else
be read back unchanged. --control cuts the text between two characters.
"""

import client_rig as rig

PROGRAM = """
const client = await connect(input.addresses);
const text = "done \\u{1F600} ok";
const parts = [text.slice(0, input.cutIndex), text.slice(input.cutIndex)];
const readRecords = async (stream) => {
  const records = [];
  for await (const record of client.read(stream)) records.push(record);
  return records;
};
const checks = {
  async data() {
    for (const part of parts) await client.append("data", part);
    return (await readRecords("data")).map((record) => record.text).join("");
  },
  async header() {
    for (const part of parts) await client.append("header", "value", { headers: { part } });
    return (await readRecords("header")).map((record) => record.headers.part).join("");
  },
  async metadata() {
    await client.commit(new Transaction().setMetadata("metadata", { a: parts[0], b: parts[1] }));
    const { a, b } = (await client.stat("metadata")).metadata;
    return a + b;
  },
};
for (const [field, check] of Object.entries(checks)) {
  await check().then(
    (stored) => printEvent({ field, stored, isChanged: stored !== text }),
    (error) => printEvent({ field, refusal: error.code ?? error.name }),
  );
}
await client.close();
"""


def run_case():
    servers = rig.Servers()
    servers.form_cluster([0], "--partitions", "4")
    client = rig.start_node_program(
        PROGRAM, addresses=servers.get_address(0), cutIndex=7 if rig.IS_CONTROL else 6
    )
    assert client.wait_for_exit(60) == 0, client.events
    assert len(client.events) == 3, client.events
    changed = {event["field"]: event["stored"] for event in client.events if event.get("isChanged")}
    return bool(changed), (
        f"{len(changed)} of 3 acknowledged values were read back changed: {changed!a}"
    )


rig.run_scenario(run_case)
