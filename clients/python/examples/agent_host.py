"""Runs agents that reply to each input exactly once, until a successor has fenced them all.

Usage: python agent_host.py HOST:PORT[,HOST:PORT...] INBOX...

An agent's state is two cursors on its inbox. `position` moves in the same transaction as the
reply, so a crash can neither lose nor repeat one. `epoch` is raised by each new owner and checked
by every reply, so a replaced owner cannot write, however long it was paused.
"""

import asyncio
import sys
from collections.abc import Callable

from tandemlog import Client, ErrorCode, Position, TandemError, Transaction, connect

IN_REPLY_TO_HEADER = "in-reply-to"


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


async def claim_inbox(client: Client, inbox: str) -> int:
    """Raises the epoch by one, and returns it. After a failed guess, it reads the actual value."""
    epoch = 0
    while True:
        claim = Transaction().expect_cursor(inbox, "epoch", epoch)
        try:
            await commit_until_known(client, claim.set_cursor(inbox, "epoch", epoch + 1))
            return epoch + 1
        except TandemError as error:
            if error.code != ErrorCode.CONDITION_FAILED:
                raise
            epoch = (await client.stat(inbox)).cursors.get("epoch", 0)


async def run_agent(client: Client, inbox: str, epoch: int, respond: Callable[[str], str]) -> None:
    """Serves `inbox`, and returns when it finds that it was replaced."""
    # The position is resolved after the claim, when no predecessor can move it any more.
    with client.follow(inbox, Position.cursor("position")) as inputs:
        async for record in inputs:
            step = (
                Transaction(sender=inbox)
                .expect_cursor(inbox, "epoch", epoch)
                .expect_cursor(inbox, "position", record.offset)
                .set_cursor(inbox, "position", record.offset + 1)
            )
            # A reply gets no reply, or two agents would answer each other forever.
            if IN_REPLY_TO_HEADER not in record.headers:
                headers = {IN_REPLY_TO_HEADER: str(record.offset)}
                step.append(record.sender, respond(record.text), headers=headers)
            try:
                await commit_until_known(client, step)
            except TandemError as error:
                if error.code == ErrorCode.CONDITION_FAILED:
                    return
                raise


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
