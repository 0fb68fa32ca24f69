"""Finds release 0.3.0: the checkout in PREVIOUS_RELEASE, or an export in the user's cache."""

import os
import subprocess
from pathlib import Path


def find_previous_release() -> Path:
    cache = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"))
    directory = Path(os.environ.get("PREVIOUS_RELEASE", cache / "tandem-da2b78bd"))
    if not (directory / "pom.xml").exists():
        directory.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "archive", "da2b78bd"])
        subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    return directory.resolve()
