"""One transaction within the limits must commit on an idle cluster.

It has 16,000 bytes for each of 1,024 streams. --control sends the same bytes to one stream.
Options: --memory (of each node), --record-bytes, --partitions.
"""

from rig import IS_CONTROL, Cluster, get_option, run_scenario

from tandemlog import TandemError, Transaction, connect

TIMEOUT_SECONDS = 20


async def commit_wide_transaction():
    java_options = f"-XX:MaxRAM={get_option('--memory', '200m')} -XX:TieredStopAtLevel=1"
    cluster = Cluster(3, java_options=java_options).form_cluster(get_option("--partitions", 64))
    data, transaction = b"x" * get_option("--record-bytes", 16_000), Transaction()
    for index in range(1024):
        transaction.append("agent-0" if IS_CONTROL else f"agent-{index}", data)
    async with connect(cluster.get_addresses()) as client:
        try:
            await client.commit(transaction, timeout=TIMEOUT_SECONDS)
        except TandemError as error:
            return True, f"{error.code.name}: {error}; {client.statistics}"
    return False, "the transaction has committed"


run_scenario(commit_wide_transaction)
