"""Runs agents that reply to each input exactly once, until each is fenced or has failed.

Usage: python agent_host.py HOST:PORT[,HOST:PORT...] INBOX...

An agent's state is two cursors on its inbox. `position` moves in the same transaction as the
reply, so a crash can neither lose nor repeat one. `epoch` is raised by each new owner and checked
by every reply, so a replaced owner cannot write, however long it was paused. Replies are pipelined
in one series, and each checks `position`, so none can move it past a reply that has failed.
"""

import asyncio
import contextlib
import re
import secrets
import sys
from collections.abc import Callable

from tandemlog import (
    Client,
    CommitResult,
    ErrorCode,
    Position,
    Record,
    TandemError,
    Transaction,
    TransactionSeries,
    connect,
)

IN_REPLY_TO_HEADER = "in-reply-to"
# The header of an empty reply that says why the input has no answer.
ERROR_HEADER = "error"
MAX_PENDING_REPLIES = 1024
# The client has given up such a commit without learning its outcome.
UNRESOLVED_CODES = (ErrorCode.EXPIRED, ErrorCode.HISTORY_CHANGED)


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


async def try_commit(client: Client, create_transaction: Callable[[], Transaction]) -> bool:
    """Returns False if a condition fails. Builds the transaction again if it expires."""
    while True:
        try:
            await commit_until_known(client, create_transaction())
            return True
        except TandemError as error:
            if error.code == ErrorCode.CONDITION_FAILED:
                return False
            if error.code not in UNRESOLVED_CODES:
                raise


async def raise_epoch(client: Client, inbox: str, epoch: int, position: int | None) -> bool:
    """Returns whether this call has raised the epoch from `epoch - 1` to `epoch`."""
    claim_id = secrets.randbits(63)

    def create_claim() -> Transaction:
        claim = Transaction().expect_cursor(inbox, "epoch", epoch - 1)
        if position is not None:
            claim.set_cursor(inbox, "position", position)
        return claim.set_cursor(inbox, "epoch", epoch).set_cursor(inbox, "claim", claim_id)

    def create_check() -> Transaction:
        check = Transaction().expect_cursor(inbox, "epoch", epoch)
        return check.expect_cursor(inbox, "claim", claim_id)

    # The repeat of an expired claim also fails if that claim has committed.
    return await try_commit(client, create_claim) or await try_commit(client, create_check)


async def claim_inbox(
    client: Client, inbox: str, owned_epoch: int = 0, position: int | None = None
) -> int | None:
    """Raises the epoch, and returns it. Returns None if a successor has replaced `owned_epoch`."""
    epoch = owned_epoch
    while not await raise_epoch(client, inbox, epoch + 1, position):
        epoch = (await client.stat(inbox)).cursors.get("epoch", 0)
        # A successor raises the cursor, and a recovery can lower it.
        if owned_epoch and epoch >= owned_epoch:
            return None
        owned_epoch, position = 0, None
    return epoch + 1


def append_answer(reply: Transaction, record: Record, respond: Callable[[str], str]) -> None:
    answer = respond(record.data.decode(errors="replace"))
    headers = {IN_REPLY_TO_HEADER: str(record.offset)}
    try:
        reply.append(record.sender, answer, headers=headers)
    except (TandemError, UnicodeEncodeError) as error:
        # The answer exceeds the size limit of a record, or has an unpaired surrogate.
        reply.append(record.sender, b"", headers=headers | {ERROR_HEADER: str(error)})


async def answer_inputs(
    client: Client, inbox: str, epoch: int, respond: Callable[[str], str], deleted_senders: set[str]
) -> None:
    """Answers the inputs under `epoch`. Raises the first errors in an `ExceptionGroup`."""
    replies = TransactionSeries(inbox)
    results = asyncio.Queue[tuple[asyncio.Future[CommitResult], str]](MAX_PENDING_REPLIES)

    async def await_results() -> None:
        """Takes the results in order, because the first failure causes the later ones."""
        while True:
            result, sender = await results.get()
            try:
                await result
            except TandemError as error:
                if error.code == ErrorCode.STREAM_DELETED:
                    deleted_senders.add(error.stream)
                    raise
                # A reply that always times out before it is refused would be repeated forever.
                with contextlib.suppress(TandemError):
                    if (await client.stat(sender)).is_deleted:
                        deleted_senders.add(sender)
                raise

    # The position is resolved after the claim, when no predecessor can move it any more.
    with client.follow(inbox, Position.cursor("position")) as inputs:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(await_results())
            async for record in inputs:
                reply = (
                    replies.create_transaction()
                    .expect_cursor(inbox, "epoch", epoch)
                    .expect_cursor(inbox, "position", record.offset)
                    .set_cursor(inbox, "position", record.offset + 1)
                )
                # A reply gets no reply, or two agents would answer each other forever.
                if (
                    IN_REPLY_TO_HEADER not in record.headers
                    and record.sender not in deleted_senders
                ):
                    append_answer(reply, record, respond)
                await client.wait_writable()
                result = client.commit(reply)
                # asyncio would log each error after the first, which nothing awaits.
                result.add_done_callback(lambda done: done.cancelled() or done.exception())
                await results.put((result, record.sender))
            raise TandemError(ErrorCode.STREAM_DELETED, f'stream "{inbox}" is deleted', inbox)


async def run_agent(
    client: Client, inbox: str, epoch: int | None, respond: Callable[[str], str]
) -> None:
    """Serves `inbox`, and returns when it finds that it was replaced."""
    deleted_senders: set[str] = set()
    while epoch is not None:
        position = None
        try:
            await answer_inputs(client, inbox, epoch, respond, deleted_senders)
        except ExceptionGroup as errors:
            for error in errors.exceptions:
                if isinstance(error, TandemError) and error.code == ErrorCode.OFFSET_TRIMMED:
                    print(f"skipping inputs: {error.message}", file=sys.stderr)
                    position = error.actual_value
                elif isinstance(error, TandemError) and error.code == ErrorCode.HISTORY_CHANGED:
                    print(f"replies may be lost or repeated: {error.message}", file=sys.stderr)
                elif not needs_new_epoch(error, inbox):
                    raise
        # The new epoch fences the replies that are still pending. A replaced owner gets none.
        epoch = await claim_inbox(client, inbox, epoch, position)


def needs_new_epoch(error: Exception, inbox: str) -> bool:
    return isinstance(error, TandemError) and (
        error.is_retryable
        or error.code in (*UNRESOLVED_CODES, ErrorCode.CONDITION_FAILED)
        or (error.code == ErrorCode.STREAM_DELETED and error.stream != inbox)
    )


async def supervise_agent(client: Client, inbox: str, claim: asyncio.Task[int | None]) -> bool:
    """Returns whether the agent was fenced. Any error stops only this agent."""
    try:
        await run_agent(client, inbox, await claim, str.upper)
    except Exception as error:
        cause = error.exceptions[0] if isinstance(error, ExceptionGroup) else error
        print(f"agent {inbox} has stopped: {cause}", file=sys.stderr)
        return False
    return True


async def run_host(servers: str, inboxes: list[str]) -> int:
    """Returns the exit code."""
    # If the inboxes are named like "inbox-1{k7}", the connection stays at their leader.
    key_match = re.search(r"\{([^}]+)}", inboxes[0])
    async with connect(servers, placement_key=key_match[1] if key_match else None) as client:
        claims = {inbox: asyncio.create_task(claim_inbox(client, inbox)) for inbox in set(inboxes)}
        agents = asyncio.gather(*(supervise_agent(client, *item) for item in claims.items()))
        epochs = await asyncio.gather(*claims.values(), return_exceptions=True)
        print(f"serving {sum(isinstance(epoch, int) for epoch in epochs)} agents", flush=True)
        if not all(await agents):
            return 1
        print("fenced by a successor")
        return 0


if __name__ == "__main__":
    if len(sys.argv) < 3:
        print("usage: agent_host.py HOST:PORT[,HOST:PORT...] INBOX...", file=sys.stderr)
        sys.exit(2)
    sys.exit(asyncio.run(run_host(sys.argv[1], sys.argv[2:])))
