"""Counts TCP connections as the kernel reports them."""

import asyncio
import contextlib
import os
import socket
import sys
import time
from pathlib import Path
from typing import NamedTuple

ESTABLISHED, SYN_SENT, LISTEN = "01", "02", "0A"


class Socket(NamedTuple):
    remote_host: str
    inode: int
    is_accepted: bool


def list_connections(process_id: int) -> list[Socket]:
    """Returns the open and the connecting sockets."""
    connections = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
        targets = set()
        for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                targets.add(os.readlink(descriptor))
        for table in ("tcp", "tcp6"):
            lines = Path(f"/proc/{process_id}/net/{table}").read_text().splitlines()[1:]
            rows = [line.split() for line in lines]
            listening_ports = {columns[1][-4:] for columns in rows if columns[3] == LISTEN}
            for columns in rows:
                if columns[3] in (ESTABLISHED, SYN_SENT) and f"socket:[{columns[9]}]" in targets:
                    host = socket.inet_ntoa(bytes.fromhex(columns[2][-13:-5])[::-1])
                    is_accepted = columns[1][-4:] in listening_ports
                    connections.append(Socket(host, int(columns[9]), is_accepted))
    # The kernel can list a socket twice if the table changes during the read.
    return sorted(set(connections))


async def sample_connections(process_id: int) -> tuple[float, list[Socket]]:
    """Returns the time and `list_connections`, which can take 60 ms and would block the clients."""
    return await asyncio.to_thread(lambda: (time.monotonic(), list_connections(process_id)))


def print_samples(process_id: int, peer_hosts: list[str]) -> None:
    peers = {socket.gethostbyname(host): host for host in peer_hosts}
    # The samples' times must survive a change of this machine's clock.
    unix_offset_seconds = time.time() - time.monotonic()
    owner = f"{socket.gethostname()}/{process_id}"
    while Path(f"/proc/{process_id}/fd/1").exists():
        connections = list_connections(process_id)
        for address, host in peers.items():
            if inodes := [inode for remote, inode, _ in connections if remote == address]:
                print(f"{time.monotonic() + unix_offset_seconds:.2f} {owner}/{host}", *inodes)
        time.sleep(0.5)


if __name__ == "__main__":
    print_samples(int(sys.argv[1]), sys.argv[2:])
