"""Checks that `tandem follow` and `tandem read` end with a whole record after a signal.

The signal arrives while the pipe is full. With --control, it arrives after `follow` has printed
every record.
"""

import json
import signal
import subprocess
import time

from rig import IS_CONTROL, TANDEM, Cluster, run_scenario

RECORD_COUNT = 500
DATA = "0123456789" * 200


def get_last_record_data(cluster, command, signal_number):
    process = subprocess.Popen(
        [TANDEM, command, "inbox", "--servers", cluster.get_addresses()],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        # A background job inherits an ignored SIGINT, and `nohup` an ignored SIGHUP.
        preexec_fn=lambda: signal.signal(signal_number, signal.SIG_DFL),
    )
    cluster.other_processes.append(process)
    output = b"".join(process.stdout.readline() for _ in range(RECORD_COUNT if IS_CONTROL else 1))
    time.sleep(1)
    process.send_signal(signal_number)
    time.sleep(1)
    output += process.stdout.read()
    return output.decode().splitlines()[-1].split("\t")[-1]


def check_last_records():
    cluster = Cluster(1).form_cluster()
    line = json.dumps({"appends": [{"stream": "inbox", "data": DATA}]}) + "\n"
    assert cluster.run_cli("commit", stdin=line * RECORD_COUNT).returncode == 0
    truncated_count = 0
    for command in ("follow", "read"):
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            data = get_last_record_data(cluster, command, signal_number)
            print(f"{command}, {signal_number.name}: {len(data)} of {len(DATA)} bytes")
            truncated_count += data != DATA
    return truncated_count, f"{truncated_count} of 6 outputs end with a truncated record"


run_scenario(check_last_records)
