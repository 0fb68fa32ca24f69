"""After a quota's drop, a TypeScript sender's next transaction overtakes all the dropped ones.

One sender pipelines 8,000 records of 10 KB with default settings, and calls `waitWritable` before
each commit. A quota of 200 KB/s makes the client drop the waiting ones after 30 s, and is then
removed. The program obeys the guide: before each new transaction, it commits again, in their order,
all those whose rejection it has received. The stream must have the records in the order of their
first calls. --control sets no quota.
"""

import json

import client_rig as rig

RECORD_COUNT = 8000
PROGRAM = """
const client = await connect(input.addresses);
const padding = "x".repeat(10_000);
const [transactions, runningCalls] = [[], new Set()];
let rejectedIndexes = [];
function submit(index) {
  const call = client.commit(transactions[index]).then(
    () => {},
    (error) => {
      rejectedIndexes.push(index);
      printEvent({ error: error.code });
    },
  );
  runningCalls.add(call);
  call.then(() => runningCalls.delete(call));
}
while (transactions.length < input.recordCount || runningCalls.size + rejectedIndexes.length > 0) {
  await client.waitWritable();
  if (rejectedIndexes.length > 0) {
    // All rejections of one drop arrive before the next timer.
    await sleep(1);
    rejectedIndexes.sort((left, right) => left - right);
    while (rejectedIndexes.length > 0) {
      await client.waitWritable();
      submit(rejectedIndexes.shift());
    }
  } else if (transactions.length < input.recordCount) {
    const index = transactions.length;
    transactions.push(new Transaction()
      .append("team/log", padding, { headers: { index: `${index}` } }));
    submit(index);
  } else {
    await sleep(10);
  }
}
const indexes = [];
for await (const record of client.read("team/log")) indexes.push(Number(record.headers.index));
printEvent({ indexes });
await client.close();
"""


def run_case():
    servers = rig.Servers()
    servers.form_cluster([0], "--partitions", "4")

    def run_quota_command(*arguments):
        result = servers.run_command([0], "quota", *arguments, "--prefix", "team/")
        assert result.returncode == 0, result.stderr

    if not rig.IS_CONTROL:
        run_quota_command("set", "--write-rate", "200KB")
    client = rig.start_node_program(
        PROGRAM, addresses=servers.get_address(0), recordCount=RECORD_COUNT
    )
    if not rig.IS_CONTROL:
        assert rig.wait_until(lambda: "QUOTA_EXCEEDED" in client.list_values("error"), 90)
        run_quota_command("remove")
    assert client.wait_for_exit(120) == 0
    errors, indexes = client.list_values("error"), client.list_values("indexes")[0]
    assert sorted(indexes) == list(range(RECORD_COUNT)), "records are missing or repeated"
    error_counts = json.dumps({code: errors.count(code) for code in set(errors)})
    for offset, index in enumerate(indexes):
        if index != offset:
            return True, (
                f"transaction {index} has offset {offset}, before {index - offset} earlier "
                f"transactions of its sender; the errors were {error_counts}"
            )
    return False, f"all {RECORD_COUNT} records are in order; the errors were {error_counts}"


rig.run_scenario(run_case)
