"""A wall clock of its own for a process, through wall_clock.c."""

import struct
import subprocess
from pathlib import Path

DAY_SECONDS = 86_400
MAX_OFFSET_SECONDS = 30 * DAY_SECONDS


def build_clock_library(output_directory: Path) -> Path:
    library, source = output_directory / "wall_clock.so", Path(__file__).with_suffix(".c")
    subprocess.check_call(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"])
    return library


class WallClock:
    def __init__(self, library: Path, offset_file: Path) -> None:
        self.environment = {"LD_PRELOAD": str(library), "AUDIT_CLOCK_FILE": str(offset_file)}
        self._offset_file = offset_file
        offset_file.write_bytes(bytes(8))

    def set_offset(self, offset_seconds: int) -> None:
        # Processes have the file mapped, so it must not be truncated.
        with self._offset_file.open("r+b") as file:
            file.write(struct.pack("q", offset_seconds))
