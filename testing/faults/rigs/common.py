"""Waits, progress output and the exit code of a case."""

import os
import shutil
import signal
import subprocess
import sys
import time
import traceback

START_TIME = time.monotonic()


def has_records(name) -> bool:
    """Returns False for the objects that name an archive, or the owner of a directory in it."""
    return "/identity/" not in str(name) and not str(name).endswith(("/owner", "/progress"))


def log_step(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def wait_until(predicate, timeout_seconds, interval=0.2):
    """Returns the first true result of `predicate`, or else its last result."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value


def run_and_exit(scenario, clusters):
    """Runs `scenario`, which returns whether the bug showed and a verdict of one line.

    It then closes `clusters`, and exits with 0 if the behaviour was correct, 1 if the bug showed,
    and 2 if the case could not be staged.
    """
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, verdict = scenario()
        exit_code, verdict = int(bool(has_bug)), ("BUG: " if has_bug else "OK: ") + verdict
    except (Exception, SystemExit, KeyboardInterrupt) as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"NOT STAGED: {error!r}"
    finally:
        for cluster in clusters:
            cluster.close()
    print(verdict, flush=True)
    os._exit(exit_code)


def restore_directory(backup, directory, is_snapshot):
    """Replaces the directory by a copy, or overwrites its files if the case has --overwrite.

    With `is_snapshot` it overwrites them too, but the file that has its own creation time stays
    consistent, as in a snapshot of the volume.
    """
    times = {path: path.read_bytes() for path in directory.glob("*/label.created") if is_snapshot}
    if is_snapshot or "--overwrite" in sys.argv:
        for path in list(directory.rglob("*")):
            if path.is_file() and not (backup / path.relative_to(directory)).exists():
                path.unlink()
    else:
        shutil.rmtree(directory)
    options = ["--no-preserve=timestamps"] if "--drop-times" in sys.argv else []
    subprocess.run(["cp", "-aT", "--sparse=always", *options, backup, directory], check=True)
    for path, content in times.items():
        path.write_bytes(content)
