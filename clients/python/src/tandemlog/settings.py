"""The settings of a client."""

import ipaddress
import os
import ssl
from dataclasses import dataclass, field
from typing import TypeAlias, TypedDict

from ._limits import check_placement_key, check_range, check_timeout
from ._zstd import DEFAULT_COMPRESSION, Compression, get_library

TlsOption: TypeAlias = ssl.SSLContext | str | os.PathLike[str] | None


class SettingsArguments(TypedDict, total=False):
    """The fields of `Settings`, as keyword arguments."""

    credential: str
    tls: TlsOption
    allow_plaintext_credential: bool
    connect_timeout: float
    commit_timeout: float
    request_timeout: float
    silence_timeout: float
    submission_buffer_bytes: int
    delivery_budget_bytes: int
    compression: Compression
    pin_gateway: bool
    fail_fast: bool
    placement_key: str | None


@dataclass(frozen=True, kw_only=True)
class Settings:
    """Timeouts are in seconds. docs/guide/python-client.md describes each field."""

    credential: str = field(default="", repr=False)
    tls: TlsOption = None
    # Reaches a remote cluster that has no TLS. It is off because the network can then read the
    # credential; turn it on in a private network (journal/decisions/python-client.md).
    allow_plaintext_credential: bool = False
    connect_timeout: float = 10
    commit_timeout: float = 60
    request_timeout: float = 30
    silence_timeout: float = 1
    submission_buffer_bytes: int = 64 << 20
    delivery_budget_bytes: int = 32 << 20
    compression: Compression = DEFAULT_COMPRESSION
    # Avoids advertised addresses that the client cannot reach. It is off because it limits
    # failover; turn it on behind a proxy, or to address one node
    # (journal/decisions/client-connection.md).
    pin_gateway: bool = False
    # Fails a commit to a partition that accepts no writes at once, so that its sender goes on. It
    # is off because a retry is then stored after the sender's later commits; turn it on if a sender
    # must not wait for one receiver (journal/decisions/outage-containment.md).
    fail_fast: bool = False
    placement_key: str | None = None

    def __post_init__(self) -> None:
        for name in ("connect_timeout", "commit_timeout", "request_timeout", "silence_timeout"):
            check_timeout(name, getattr(self, name))
        check_range("submission_buffer_bytes", self.submission_buffer_bytes, 1)
        check_range("delivery_budget_bytes", self.delivery_budget_bytes, 1024, 1 << 30)
        # A token that was read from a file ends with a newline.
        object.__setattr__(self, "credential", self.credential.strip())
        if self.placement_key is not None:
            check_placement_key(self.placement_key)
        if self.compression == "zstd":
            get_library()
        elif self.compression != "none":
            raise ValueError(f'compression is {self.compression!r}; expected "zstd" or "none"')
        if isinstance(self.tls, str | os.PathLike):
            # The file is read for each connection, and the working directory may change.
            object.__setattr__(self, "tls", os.path.abspath(self.tls))

    def check_host(self, host: str) -> None:
        """Raises ValueError if connecting to `host` would expose the credential."""
        if not self.credential or self.tls is not None or self.allow_plaintext_credential:
            return
        try:
            is_loopback = ipaddress.ip_address(host).is_loopback
        except ValueError:
            is_loopback = host == "localhost"
        if not is_loopback:
            raise ValueError(
                f'the credential would reach "{host}" unencrypted;'
                " set tls, or allow_plaintext_credential=True"
            )

    def create_tls_context(self) -> ssl.SSLContext | None:
        if self.tls is None or isinstance(self.tls, ssl.SSLContext):
            return self.tls
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(os.fspath(self.tls))
        return context
