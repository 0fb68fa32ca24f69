"""Loads the Python client of OLD_RELEASE, whose nodes refuse the client of this checkout."""

import importlib.util
import os
import sys


def import_old_client():
    path = os.environ["OLD_RELEASE"] + "/clients/python/src/tandemlog/__init__.py"
    specification = importlib.util.spec_from_file_location("old_tandemlog", path)
    module = sys.modules[specification.name] = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return module
