"""Runs agents that reply to each input exactly once, until a successor has fenced them all.

Usage: python agent_host.py HOST:PORT[,HOST:PORT...] INBOX...

An agent's state is two cursors on its inbox. `position` moves in the same transaction as the
reply, so a crash can neither lose nor repeat one. `epoch` is raised by each new owner and checked
by every reply, so a replaced owner cannot write, however long it was paused. Replies are pipelined
in one series, so none can move `position` past a reply that has timed out.
"""

import asyncio
import contextlib
import sys
from collections.abc import Callable

from tandemlog import (
    Client,
    CommitResult,
    ErrorCode,
    Position,
    TandemError,
    Transaction,
    TransactionSeries,
    connect,
)

IN_REPLY_TO_HEADER = "in-reply-to"
MAX_PENDING_REPLIES = 1024


async def commit_until_known(client: Client, transaction: Transaction) -> None:
    """Committing the same object again is a retry, never a second copy."""
    while True:
        await client.wait_writable()
        try:
            await client.commit(transaction)
            return
        except TandemError as error:
            if not error.is_retryable:
                raise


async def claim_inbox(client: Client, inbox: str, owned_epoch: int = 0) -> int | None:
    """Raises the epoch, and returns it. Returns None if a successor has replaced `owned_epoch`."""
    epoch = owned_epoch
    while True:
        claim = Transaction().expect_cursor(inbox, "epoch", epoch)
        try:
            await commit_until_known(client, claim.set_cursor(inbox, "epoch", epoch + 1))
            return epoch + 1
        except TandemError as error:
            if error.code == ErrorCode.EXPIRED:
                # The outcome is unknown, so only a new claim can tell who the owner is.
                owned_epoch = 0
            elif error.code != ErrorCode.CONDITION_FAILED:
                raise
            elif owned_epoch:
                return None
        epoch = (await client.stat(inbox)).cursors.get("epoch", 0)


async def answer_inputs(
    client: Client, inbox: str, epoch: int, respond: Callable[[str], str], deleted_senders: set[str]
) -> None:
    """Answers the inputs under `epoch`. Raises the first errors in an `ExceptionGroup`."""
    replies = TransactionSeries(inbox)
    window = asyncio.Semaphore(MAX_PENDING_REPLIES)

    async def await_reply(result: asyncio.Future[CommitResult], sender: str) -> None:
        try:
            await result
        except TandemError as error:
            if error.code != ErrorCode.STREAM_DELETED:
                # A reply that always times out before it is refused would be repeated forever.
                with contextlib.suppress(TandemError):
                    if (await client.stat(sender)).is_deleted:
                        deleted_senders.add(sender)
                raise
        window.release()

    # The position is resolved after the claim, when no predecessor can move it any more.
    with client.follow(inbox, Position.cursor("position")) as inputs:
        async with asyncio.TaskGroup() as tasks:
            async for record in inputs:
                reply = (
                    replies.create_transaction()
                    .expect_cursor(inbox, "epoch", epoch)
                    .set_cursor(inbox, "position", record.offset + 1)
                )
                # A reply gets no reply, or two agents would answer each other forever.
                if (
                    IN_REPLY_TO_HEADER not in record.headers
                    and record.sender not in deleted_senders
                ):
                    headers = {IN_REPLY_TO_HEADER: str(record.offset)}
                    reply.append(record.sender, respond(record.text), headers=headers)
                await window.acquire()
                await client.wait_writable()
                tasks.create_task(await_reply(client.commit(reply), record.sender))


async def run_agent(
    client: Client, inbox: str, epoch: int | None, respond: Callable[[str], str]
) -> None:
    """Serves `inbox`, and returns when it finds that it was replaced."""
    deleted_senders: set[str] = set()
    while epoch is not None:
        try:
            await answer_inputs(client, inbox, epoch, respond, deleted_senders)
            return
        except ExceptionGroup as errors:
            if not all(map(needs_new_epoch, errors.exceptions)):
                raise
        # The new epoch fences the replies that are still pending. A replaced owner gets none.
        epoch = await claim_inbox(client, inbox, epoch)


def needs_new_epoch(error: Exception) -> bool:
    return isinstance(error, TandemError) and (
        error.is_retryable or error.code in (ErrorCode.EXPIRED, ErrorCode.CONDITION_FAILED)
    )


async def run_host(servers: str, inboxes: list[str]) -> None:
    async with connect(servers) as client:
        epochs = await asyncio.gather(*(claim_inbox(client, inbox) for inbox in inboxes))
        print(f"serving {len(inboxes)} agents", flush=True)
        async with asyncio.TaskGroup() as agents:
            for inbox, epoch in zip(inboxes, epochs, strict=True):
                agents.create_task(run_agent(client, inbox, epoch, str.upper))
        print("fenced by a successor")


if __name__ == "__main__":
    if len(sys.argv) < 3:
        print("usage: agent_host.py HOST:PORT[,HOST:PORT...] INBOX...", file=sys.stderr)
        sys.exit(2)
    asyncio.run(run_host(sys.argv[1], sys.argv[2:]))
