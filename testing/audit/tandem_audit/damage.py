"""Changes bytes in a node's files. The node may be running, and may delete any file meanwhile."""

import contextlib
import random
import re
from pathlib import Path

ANY_LABEL = rb"content-\d+#"
EARLY_LABEL = rb"content-[1-3]\d#"
"""The records of a few of the first transactions."""
SAMPLED_LABEL = rb"content-\d*00#"
"""The records of every hundredth transaction."""
BLOCK_BYTES = 4096
TABLE_MARK = b"damaged by the audit"
TABLE_MARK_POSITION = 16


def list_segments(data_directory: Path) -> list[Path]:
    segments = (data_directory / "tandem" / "log").glob("*.segment")
    return sorted(segments, key=lambda path: int(path.stem, 16))


def find_labels(segment: Path, pattern: bytes) -> list[int]:
    return [match.start() for match in re.finditer(pattern, segment.read_bytes())]


def overwrite_bytes(path: Path, positions: list[int], data: bytes) -> None:
    with path.open("r+b") as file:
        for position in positions:
            file.seek(position)
            file.write(data)


def damage_oldest_segment(data_directory: Path, generator: random.Random) -> None:
    """Damages up to five records in the oldest segment that has any. The node must be stopped."""
    for segment in list_segments(data_directory):
        if positions := find_labels(segment, ANY_LABEL):
            overwrite_bytes(segment, generator.sample(positions, min(5, len(positions))), b"X")
            return


def damage_records(data_directory: Path, pattern: bytes) -> int:
    """Damages every copy of the records whose label matches `pattern`, and returns their count."""
    copy_count = 0
    for segment in list_segments(data_directory):
        with contextlib.suppress(FileNotFoundError):
            positions = find_labels(segment, pattern)
            overwrite_bytes(segment, positions, b"X")
            copy_count += len(positions)
    return copy_count


def erase_log_tail(data_directory: Path, generator: random.Random) -> None:
    """Zeroes a stopped node's log from one of its newest records on, like a torn write."""
    segments = list_segments(data_directory)
    records = sorted(
        (int(match[1]), index, match.start())
        for index, segment in enumerate(segments)
        for match in re.finditer(rb"content-(\d+)#", segment.read_bytes())
    )
    _, first_index, position = generator.choice(records[-100:])
    position -= position % BLOCK_BYTES
    for segment in segments[first_index:]:
        overwrite_bytes(segment, [position], bytes(segment.stat().st_size - position))
        position = 0


def list_tables(data_directory: Path) -> list[Path]:
    return list((data_directory / "tandem" / "store").glob("*.sst"))


def damage_tables(data_directory: Path) -> None:
    for table in list_tables(data_directory):
        with contextlib.suppress(FileNotFoundError):
            overwrite_bytes(table, [TABLE_MARK_POSITION], TABLE_MARK)


def has_damaged_table(data_directory: Path) -> bool:
    for table in list_tables(data_directory):
        with contextlib.suppress(FileNotFoundError):
            if table.read_bytes().startswith(TABLE_MARK, TABLE_MARK_POSITION):
                return True
    return False
