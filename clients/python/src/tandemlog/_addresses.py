"""Chooses the next node to connect to."""

import asyncio
import ipaddress
import random
import socket
from collections.abc import Iterable

from .errors import TandemError

_ASSIGNS_GATEWAY = 1
_MAX_LEARNED_ADDRESSES = 1024
_MAX_MEMBER_ADDRESSES = 64
_LOOKUP_EXPIRY_SECONDS = 30


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not (host and port.isdecimal() and 0 < int(port) < 1 << 16):
        raise ValueError(f'server address "{address}" is not HOST:PORT')
    return host.strip("[]"), int(port)


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


async def _look_up_host(host: str) -> list[str]:
    """Returns the IP addresses of `host`, with the resolver's preferred address family first.

    They are shuffled, so that repeated attempts get past one that is silent or cannot serve.
    """
    entries = await asyncio.get_running_loop().getaddrinfo(host, None, type=socket.SOCK_STREAM)
    shuffled = random.SystemRandom().sample(entries, len(entries))
    shuffled.sort(key=lambda entry: entry[0] != entries[0][0])
    return [str(entry[4][0]) for entry in shuffled]


class HostResolver:
    """Lets a slow lookup outlive its connection attempt, so that a later attempt can use it."""

    def __init__(self) -> None:
        self._lookups: dict[str, asyncio.Task[list[str]]] = {}

    async def resolve_host(self, host: str) -> list[str]:
        if _is_ip_address(host):
            return [host]
        lookup = self._lookups.get(host)
        if lookup is None:
            lookup = self._lookups[host] = asyncio.create_task(_look_up_host(host))
            lookup.add_done_callback(lambda task: self._on_lookup_done(host, task))
        await asyncio.wait([lookup])
        self._forget_lookup(host, lookup)
        return lookup.result()

    def close(self) -> None:
        for lookup in self._lookups.values():
            lookup.cancel()

    def _on_lookup_done(self, host: str, lookup: asyncio.Task[list[str]]) -> None:
        if lookup.cancelled() or lookup.exception():
            self._forget_lookup(host, lookup)
        else:
            lookup.get_loop().call_later(_LOOKUP_EXPIRY_SECONDS, self._forget_lookup, host, lookup)

    def _forget_lookup(self, host: str, lookup: asyncio.Task[list[str]]) -> None:
        if self._lookups.get(host) is lookup:
            del self._lookups[host]


class GatewayAddresses:
    def __init__(self, servers: str | Iterable[str], is_pinned: bool) -> None:
        addresses = servers.split(",") if isinstance(servers, str) else servers
        self.seeds = {address.strip() for address in addresses}
        if not self.seeds:
            raise ValueError("servers is empty; expected at least one HOST:PORT")
        for address in self.seeds:
            parse_address(address)
        self.failed: set[str] = set()
        # The addresses that have refused the first handshake for good, since the last WELCOME.
        self.refusing: set[str] = set()
        self._preferred = self.seeds
        # Tried after `_preferred`, because they may be unreachable.
        self._members: list[str] = []
        self._is_pinned = is_pinned
        self._reconnect_refusal: TandemError | None = None
        # The addresses to which a reconnect has failed since `_reconnect_refusal`.
        self._failed_since_refusal: set[str] = set()

    @property
    def known(self) -> set[str]:
        return self._preferred.union(self._members)

    def learn_members(self, gateways: list[str], members: list[str], is_complete: bool) -> None:
        """A gateway that has not reached every member since its start cannot rule any out."""
        self._preferred = self.seeds
        self.learn_addresses(gateways)
        kept = [] if is_complete else self._members
        self._members = list(dict.fromkeys(members + kept))[:_MAX_MEMBER_ADDRESSES]

    def learn_addresses(self, addresses: list[str]) -> None:
        """Replaces the learned addresses, so that nodes that left the cluster are forgotten."""
        if addresses and not self._is_pinned:
            self._preferred = self.seeds.union(addresses[:_MAX_LEARNED_ADDRESSES])

    def record_failed_reconnect(self, address: str, error: TandemError) -> TandemError | None:
        """Records a failed handshake of a client that has been connected before.

        Returns a node's final refusal once every address has failed since, because one reused
        address says nothing about the cluster.
        """
        if self._reconnect_refusal is None and error.is_retryable:
            return None
        refusal = self._reconnect_refusal = self._reconnect_refusal or error
        self._failed_since_refusal.add(address)
        if not self._failed_since_refusal >= self.known:
            return None
        self.clear_reconnect_refusal()
        return refusal

    def clear_reconnect_refusal(self) -> None:
        self._reconnect_refusal = None
        self._failed_since_refusal.clear()

    def get_candidates(self) -> list[str]:
        return list(self._preferred - self.failed or self.known - self.failed)

    def choose_first_gateway(self, features: int, addresses: list[str]) -> str | None:
        """Returns the address to which a new client moves, or None if it stays."""
        if self._is_pinned:
            return None
        if assigned := self.find_assigned_gateway(features, addresses):
            return assigned
        return self.choose_address() if len(self.known) > len(self.seeds) else None

    def find_assigned_gateway(self, features: int, addresses: list[str]) -> str | None:
        """Returns the address that a WELCOME assigns, unless it has just failed."""
        if features & _ASSIGNS_GATEWAY and addresses and addresses[0] not in self.failed:
            return addresses[0]
        return None

    def choose_address(self) -> str:
        """Returns a random address among those that have not failed since all of them had."""
        if not self.get_candidates():
            self.failed.clear()
        # The application may have seeded the global generator equally in all its processes.
        return random.SystemRandom().choice(self.get_candidates())
