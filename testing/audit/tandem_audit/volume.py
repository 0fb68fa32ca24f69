"""Copies, replaces, mounts and fills data directories."""

import asyncio
import errno
import shutil
import subprocess
from pathlib import Path

VOLUME_BYTES = 4 * 2**30
FILLER_BYTES = 32 * 2**20
FILLER_NAME = "filler"


async def run_program(*arguments: str | Path) -> None:
    await asyncio.to_thread(subprocess.check_call, arguments)


async def copy_directory(source: Path, target: Path) -> None:
    """The node that owns `source` must be stopped or paused."""
    # A paused process still completes the system calls that it has begun.
    await asyncio.sleep(0.1)
    await run_program("cp", "--archive", "--no-target-directory", source, target)


async def delete_directory(directory: Path) -> None:
    await asyncio.to_thread(shutil.rmtree, directory)


async def replace_directory(source: Path, target: Path) -> None:
    await delete_directory(target)
    source.rename(target)


async def mount_volume(directory: Path) -> None:
    """Moves the contents of `directory` to a new file system at the same path."""
    contents = directory.rename(directory.with_name("contents"))
    directory.mkdir()
    await run_program("mount", "-t", "tmpfs", "-o", f"size={VOLUME_BYTES}", "volume", directory)
    await copy_directory(contents, directory)
    await delete_directory(contents)


async def unmount_volume(directory: Path) -> None:
    """Reverses `mount_volume`, and keeps the contents."""
    contents = directory.with_name("contents")
    await copy_directory(directory, contents)
    await run_program("umount", directory)
    await replace_directory(contents, directory)


async def resize_volume(directory: Path, size_bytes: int) -> None:
    options = f"remount,size={size_bytes}"
    await run_program("mount", "--options-mode=ignore", "-o", options, directory)


async def shrink_volume(directory: Path) -> None:
    """Leaves less than a node's `disk-reserve` free on the file system from `mount_volume`."""
    await resize_volume(directory, shutil.disk_usage(directory).used + FILLER_BYTES)


async def fill_volume(directory: Path) -> None:
    """Leaves no free byte on the file system from `mount_volume`."""
    await shrink_volume(directory)
    with (directory / FILLER_NAME).open("wb", buffering=0) as filler:
        try:
            while True:
                filler.write(bytes(2**20))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise


async def free_volume(directory: Path) -> None:
    await resize_volume(directory, VOLUME_BYTES)
    (directory / FILLER_NAME).unlink(missing_ok=True)
