"""The errors of all operations."""

from __future__ import annotations

from enum import IntEnum

from ._commit_result import CommitResult


class ErrorCode(IntEnum):
    """The cause of an error. The values are the wire codes."""

    UNKNOWN = 0
    INVALID_REQUEST = 1
    LIMIT_EXCEEDED = 2
    MALFORMED_FRAME = 3
    UNSUPPORTED_VERSION = 4
    WRONG_CLUSTER = 5
    UNAUTHENTICATED = 6
    PERMISSION_DENIED = 7
    NOT_INITIALIZED = 8
    UNAVAILABLE = 9
    OVERLOADED = 10
    DISK_FULL = 11
    ABORTED = 12
    CONFLICT = 13
    CONDITION_FAILED = 14
    KEY_MISMATCH = 15
    STREAM_DELETED = 16
    OFFSET_TRIMMED = 17
    EXPIRED = 18
    TIMEOUT = 19
    CLIENT_CLOSED = 20
    HISTORY_CHANGED = 21
    STREAM_NOT_FOUND = 22
    RECORD_DAMAGED = 23
    STREAM_CLOSED = 24
    QUOTA_EXCEEDED = 25
    SNAPSHOT_EXPIRED = 26

    @classmethod
    def _missing_(cls, value: object) -> ErrorCode:
        return cls.UNKNOWN

    @property
    def is_retryable(self) -> bool:
        return self in _RETRYABLE_CODES


_RETRYABLE_CODES = frozenset(
    {
        ErrorCode.NOT_INITIALIZED,
        ErrorCode.UNAVAILABLE,
        ErrorCode.OVERLOADED,
        ErrorCode.DISK_FULL,
        ErrorCode.ABORTED,
        ErrorCode.CONFLICT,
        ErrorCode.TIMEOUT,
        ErrorCode.QUOTA_EXCEEDED,
    }
)


# They end a follow that has had the stream's last record.
END_OF_STREAM_CODES = (ErrorCode.STREAM_CLOSED, ErrorCode.STREAM_DELETED)


class TandemError(Exception):
    """A failed operation.

    Attributes:
        is_outcome_known: True if nothing was or will be written, False if it may be.
        stream: The stream concerned, or "".
        condition: "expected_offset", "cursor:NAME", "idempotency_key" or "".
        actual_value: The value that the condition found, or a trimmed stream's first offset.
        original_result: For KEY_MISMATCH, the result of the transaction that has used the key.
    """

    def __init__(
        self,
        code: ErrorCode,
        message: str,
        stream: str = "",
        condition: str = "",
        actual_value: int = 0,
        is_outcome_known: bool = True,
        original_result: CommitResult | None = None,
    ) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.stream = stream
        self.condition = condition
        self.actual_value = actual_value
        self.is_outcome_known = is_outcome_known
        self.original_result = original_result

    @property
    def is_retryable(self) -> bool:
        """Whether the same call may succeed later."""
        return self.code.is_retryable

    def __str__(self) -> str:
        return f"{self.code.name}: {self.message}"


def copy_error(error: TandemError, *, is_outcome_known: bool) -> TandemError:
    """Returns a separate instance, because raising an exception mutates its traceback."""
    return TandemError(
        error.code,
        error.message,
        error.stream,
        error.condition,
        error.actual_value,
        is_outcome_known,
        error.original_result,
    )


def create_trimmed_error(
    stream: str, offset: int, first_offset: int, *, is_deleted: bool
) -> TandemError:
    message = (
        f'stream "{stream}" was deleted before offsets {offset} to {first_offset - 1}'
        " were delivered"
        if is_deleted
        else f'offset {offset} of stream "{stream}" is trimmed; the first offset is {first_offset}'
    )
    return TandemError(ErrorCode.OFFSET_TRIMMED, message, stream, "", first_offset)


def create_timeout_message(operation: str, timeout: float, cause: TandemError | None) -> str:
    suffix = f"; the last error was: {cause.message}" if cause else ""
    return f"{operation} did not finish within {timeout:g} s{suffix}"
