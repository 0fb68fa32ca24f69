"""Selects the Python client: this checkout's, or with --old-client that of OLD_RELEASE."""

import os
import sys


def get_client_path() -> str:
    if "--old-client" not in sys.argv:
        return "clients/python/src"
    if "OLD_RELEASE" not in os.environ:
        print("NOT STAGED: --old-client needs a checkout of 8fe76806 in OLD_RELEASE")
        sys.exit(2)
    return os.environ["OLD_RELEASE"] + "/clients/python/src"
