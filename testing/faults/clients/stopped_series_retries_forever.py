"""A keyed transaction of a stopped series is "retryable" and "unknown", but no retry ever resolves
it.

The series stops because the submission buffer is full. The application then follows the documented
rule: after a retryable, unknown outcome it commits the same object again. --control uses no series.
"""

import asyncio

import rig

import tandemlog

ATTEMPT_COUNT = 20


async def retry_transaction(servers):
    async with tandemlog.connect(servers, submission_buffer_bytes=1024) as client:
        series = tandemlog.TransactionSeries("agent")
        create_transaction = tandemlog.Transaction if rig.IS_CONTROL else series.create_transaction
        first, second = (
            create_transaction(idempotency_key=key).append("agent", bytes(2048)) for key in "ab"
        )
        outcomes = await asyncio.gather(
            client.commit(first), client.commit(second), return_exceptions=True
        )
        assert outcomes[1].code == tandemlog.ErrorCode.OVERLOADED
        for _ in range(ATTEMPT_COUNT):
            await asyncio.sleep(0.2)
            await client.wait_writable()
            try:
                await client.commit(second)
                return False, "the retry committed"
            except tandemlog.TandemError as error:
                if not error.is_retryable:
                    return False, f"the retry ended with the final error {error.code.name}"
                last_error = error
    return True, (
        f"{ATTEMPT_COUNT} retries on a healthy, idle cluster all got {last_error.code.name} with"
        f" is_retryable True and is_outcome_known {last_error.is_outcome_known}"
    )


rig.run_scenario(
    lambda: asyncio.run(retry_transaction(rig.Cluster(1).initialize().get_addresses()))
)
