"""Runs release 0.1.0 (commit f10be9c), whose built checkout OLD_RELEASE names, in the rig."""

import os
import shlex

import rig

CURRENT_LAUNCHER = rig.TANDEM


def select_old_release(servers):
    launcher = shlex.quote(os.path.abspath(os.environ["OLD_RELEASE"] + "/bin/tandem"))
    wrapper_path = servers.root / "old-tandem"
    # The rig's last two arguments set --continuity-dir, which 0.1.0 lacks.
    wrapper_path.write_text(
        f'#!/bin/bash\n[ "$1" = server ] && set -- "${{@:1:$#-2}}"\nexec {launcher} "$@"\n'
    )
    wrapper_path.chmod(0o755)
    rig.TANDEM = str(wrapper_path)


def select_current_release():
    rig.TANDEM = CURRENT_LAUNCHER
