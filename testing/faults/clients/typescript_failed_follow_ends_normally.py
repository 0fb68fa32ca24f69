"""A TypeScript follow that has failed with OFFSET_TRIMMED then ends normally, as if complete.

A stream has 3,000 records and is closed. A trim overtakes a follow that has yielded one record. The
application catches the error and iterates again, and a second follow is shared by two loops. Only
the end of a closed stream may end a loop normally. --control leaves out the trim.
"""

import client_rig as rig

RECORD_COUNT = 3000
PROGRAM = """
const client = await connect(input.addresses);
async function fillStream(stream) {
  const transaction = new Transaction();
  for (let index = 0; index < input.recordCount; index++)
    transaction.append(stream, "x".repeat(900));
  await client.commit(transaction.close(stream));
}
async function runLoop(follow, stream, offsets) {
  try {
    for await (const record of follow) {
      offsets.push(record.offset);
      if (record.offset === 0 && input.hasTrim) await client.trim(stream, input.recordCount - 1);
      await sleep(1);
    }
    return "normal";
  } catch (error) {
    return error.code;
  }
}
for (const stream of ["repeated", "shared"]) {
  await fillStream(stream);
  const [follow, offsets] = [client.follow(stream, { from: 0 }), []];
  const ends = stream === "repeated"
    ? [await runLoop(follow, stream, offsets), await runLoop(follow, stream, offsets)]
    : await Promise.all([runLoop(follow, stream, offsets), runLoop(follow, stream, offsets)]);
  printEvent({ stream, ends, recordCount: offsets.length });
}
await client.close();
"""


def run_case():
    servers = rig.Servers()
    servers.form_cluster([0], "--partitions", "4")
    client = rig.start_node_program(
        PROGRAM,
        addresses=servers.get_address(0),
        recordCount=RECORD_COUNT,
        hasTrim=not rig.IS_CONTROL,
    )
    assert client.wait_for_exit(90) == 0, client.events
    assert len(client.events) == 2, client.events
    has_bug = any(
        "normal" in event["ends"] and event["recordCount"] < RECORD_COUNT for event in client.events
    )
    return has_bug, "; ".join(
        f"the {event['stream']} follow yielded {event['recordCount']} of {RECORD_COUNT} records, "
        f"and its loops ended as {event['ends']}"
        for event in client.events
    )


rig.run_scenario(run_case)
