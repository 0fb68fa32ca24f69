"""An orderly close of a host's client counts as a death, and makes a healthy input a dead letter.

Five hosts in a row start a slow input, close their client with `close()`, and exit with 0. A
sixth must run the input. --control closes the member first, which takes 30 s each time.
Options: --language python|typescript|java.
"""

import sys

from group_rig import (
    IS_CONTROL,
    Cluster,
    Host,
    get_host_command,
    get_option,
    read_dead_letters,
    run_scenario,
    send_inputs,
    wait_for,
)

import tandemlog

LANGUAGE = get_option("--language", "python")
PYTHON_HOST = """
import asyncio, sys
sys.path.insert(0, "clients/python/src")
import tandemlog

async def run_host():
    started = asyncio.Event()

    async def answer_input(record, reply):
        started.set()
        await asyncio.sleep(120)

    async with tandemlog.connect(sys.argv[1]) as client:
        member = client.consume("inbox/", group="hosts", handler=answer_input)
        await started.wait()
        if sys.argv[4] == "leaves=True":
            await member.close()

asyncio.run(run_host())
"""
TYPESCRIPT_HOST = """
const { connect } = await import(process.cwd() + "/clients/typescript/dist/src/node.js");
const client = await connect(process.argv[1]);
let onStarted;
const started = new Promise((resolve) => { onStarted = resolve; });
const handler = () => new Promise((resolve) => { onStarted(); setTimeout(resolve, 120_000); });
const member = client.consume("inbox/", { group: "hosts", handler });
await started;
if (process.argv[4] === "leaves=True") await member.close();
await client.close();
process.exit(0);
"""
JAVA_HOST = """
import io.tandemlog.client.*;
import java.util.concurrent.*;

public class ClosingHost {
  public static void main(String[] arguments) {
    var started = new CompletableFuture<Void>();
    try (TandemClient client = TandemClient.builder().servers(arguments[0]).connect()) {
      GroupMember member = client.consume("inbox/", GroupOptions.of("hosts"), (input, reply) -> {
        started.complete(null);
        return new CompletableFuture<Void>().completeOnTimeout(null, 120, TimeUnit.SECONDS);
      });
      started.join();
      if (arguments[3].equals("leaves=True")) member.close();
    }
  }
}
"""


def get_closing_command(cluster):
    if LANGUAGE == "python":
        return [sys.executable, "-c", PYTHON_HOST]
    if LANGUAGE == "typescript":
        return ["node", "--input-type=module", "-e", TYPESCRIPT_HOST]
    source = cluster.root / "ClosingHost.java"
    source.write_text(JAVA_HOST)
    return [*get_host_command(cluster, "java", "256m")[:-1], str(source)]


async def run_case():
    cluster = Cluster(1).form_cluster()
    async with tandemlog.connect(cluster.get_addresses()) as client:
        await send_inputs(client, [("inbox/a", "ok", "out/replies")])
        for _ in range(5):
            host = Host(cluster, LANGUAGE, command=get_closing_command(cluster), leaves=IS_CONTROL)
            assert host.process.wait(70) == 0, host.read_log()
        cursors = (await client.stat("inbox/a")).cursors
        Host(cluster, LANGUAGE)

        async def is_consumed():
            return (await client.stat("inbox/a")).cursors.get("hosts") == 1

        assert await wait_for(is_consumed, 40), "the input has not been consumed"
        dead_letters = await read_dead_letters(client)
    return dead_letters, f"after 5 closes in {LANGUAGE}: {cursors}; dead letters {dead_letters}"


run_scenario(run_case)
