"""RECORD_DAMAGED must be the answer for a damaged object, and only for that.

By default, one response of the S3 server has a flipped bit, and the object is intact. The follow
must not end. With --truncated, the stored object has lost its second half, and the follow must
deliver the intact records and then end with RECORD_DAMAGED. --control damages nothing.
"""

import asyncio
import sys

from outside_rig import IS_CONTROL, Cluster, create_appends, run_scenario, wait_until_indexed

import s3_server  # isort: skip

import tandemlog

IS_TRUNCATED = "--truncated" in sys.argv
RECORDS = [f"tool-result-{index}-" + "x" * 100 for index in range(10)]


class FlippingHandler(s3_server.Handler):
    def send_body(self, status, body=b""):
        if self.server.is_flip_pending and b"tool-result-0" in body:
            self.server.is_flip_pending = False
            body = body.replace(b"tool-result-0", b"tool-result-1")
        super().send_body(status, body)


async def check_verdict():
    store = s3_server.S3Server(13900)
    store.RequestHandlerClass, store.is_flip_pending = FlippingHandler, False
    options = [*store.get_archive_options(), "--checkpoint-interval", "2s"]
    cluster = Cluster("cluster", 12000, size=1, options=options).form_cluster(1)
    cluster.commit_transactions([create_appends(["agent-1"], data)[0] for data in RECORDS])
    await asyncio.sleep(4)
    cluster.check_command("retention", "set", "--prefix", "agent-", "--archive-after", "1s")
    wait_until_indexed(cluster, 1)
    ((key, content),) = store.get_record_objects().items()
    if IS_TRUNCATED and not IS_CONTROL:
        store.objects[key] = content[: content.index(b"tool-result-5")]
    store.is_flip_pending = not IS_TRUNCATED and not IS_CONTROL
    record_count, outcome = 0, "complete"
    async with tandemlog.connect(cluster.get_addresses()) as client:
        try:
            async with asyncio.timeout(30):
                async for _ in client.follow("agent-1", 0):
                    if (record_count := record_count + 1) == len(RECORDS):
                        break
        except TimeoutError:
            outcome = "still waiting after 30 s"
        except tandemlog.TandemError as error:
            outcome = str(error)
    is_correct = (
        "damaged" in outcome.lower() if IS_TRUNCATED and not IS_CONTROL else outcome == "complete"
    )
    return (
        not is_correct,
        f"the follow got {record_count} of {len(RECORDS)} records; outcome: {outcome}",
    )


run_scenario(check_verdict)
