"""A wall clock of its own for a process, through wall_clock.c."""

import struct
from pathlib import Path

DAY_SECONDS = 86_400
MAX_OFFSET_SECONDS = 30 * DAY_SECONDS


class WallClock:
    def __init__(self, library: Path, offset_file: Path) -> None:
        self.environment = {"LD_PRELOAD": str(library), "AUDIT_CLOCK_FILE": str(offset_file)}
        self._offset_file = offset_file
        offset_file.write_bytes(bytes(8))

    def set_offset(self, offset_seconds: int) -> None:
        # Processes have the file mapped, so it must not be truncated.
        with self._offset_file.open("r+b") as file:
            file.write(struct.pack("q", offset_seconds))
