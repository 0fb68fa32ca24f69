"""Compresses records with `compression.zstd` of Python 3.14, or with its backport if installed."""

import importlib
import sys
from types import ModuleType
from typing import Literal, TypeAlias

from ._limits import MAX_RECORD_DATA_BYTES

Compression: TypeAlias = Literal["zstd", "none"]

CODEC = 1
_MIN_DATA_BYTES = 256


def _import_library() -> ModuleType | None:
    try:
        return importlib.import_module(
            "compression.zstd" if sys.version_info >= (3, 14) else "backports.zstd"
        )
    except ImportError:
        return None


_library = _import_library()

DEFAULT_COMPRESSION: Compression = "zstd" if _library else "none"


def get_library() -> ModuleType:
    if _library is None:
        raise ValueError(
            'compression "zstd" needs Python 3.14 with zstd, or the package backports.zstd'
        )
    return _library


class Compressor:
    """Writes the frames of docs/reference/protocol.md, with one reused context."""

    def __init__(self) -> None:
        library = get_library()
        parameters = library.CompressionParameter
        options = {
            parameters.compression_level: 1,
            parameters.checksum_flag: 1,
            # A window that holds the largest record makes every frame a single segment.
            parameters.window_log: MAX_RECORD_DATA_BYTES.bit_length() - 1,
        }
        self._context = library.ZstdCompressor(options=options)

    def compress_data(self, data: bytes) -> bytes | None:
        """Returns the frame, or None if `data` is short or the frame would not save an eighth."""
        if len(data) < _MIN_DATA_BYTES:
            return None
        frame: bytes = self._context.compress(data, self._context.FLUSH_FRAME)
        return frame if len(frame) <= len(data) - len(data) // 8 else None


def decompress_frame(frame: bytes, data_length: int) -> bytes:
    """Raises ValueError unless `frame` is one valid frame with `data_length` bytes of data."""
    library = get_library()
    decompressor = library.ZstdDecompressor()
    try:
        data: bytes = decompressor.decompress(frame, data_length + 1)
    except library.ZstdError as error:
        raise ValueError(str(error)) from None
    if len(data) != data_length or not decompressor.eof or decompressor.unused_data:
        raise ValueError(f"it is not one frame with {data_length} bytes of data")
    return data
