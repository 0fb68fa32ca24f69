"""An oversized WebSocket message must get `closed` with LIMIT_EXCEEDED, also as a single frame.

The caller reads before it has sent the whole frame, so that no TCP reset can discard the event.
--control sends the message in fragments of 64 KiB.
"""

import contextlib
import struct

from rig import IS_CONTROL, Cluster, WebSocket, run_scenario

MESSAGE_BYTES = 33 << 20
FRAGMENT_BYTES = 64 << 10


def encode_header(first_byte, payload_bytes):
    return struct.pack(">BBQI", first_byte, 0xFF, payload_bytes, 0)


def check_closed_event():
    caller = WebSocket(Cluster(1).form_cluster("--partitions", "2"), 0)
    if IS_CONTROL:
        with contextlib.suppress(ConnectionError):
            for index in range(MESSAGE_BYTES // FRAGMENT_BYTES):
                header = encode_header(int(index == 0), FRAGMENT_BYTES)
                caller.socket.sendall(header + b" " * FRAGMENT_BYTES)
    else:
        caller.socket.sendall(encode_header(0x81, MESSAGE_BYTES) + b"{")
    frames = list(iter(lambda: caller.receive_events(5), None))
    errors = [event["error"] for events in frames for event in events]
    return errors != ["LIMIT_EXCEEDED"], f"{len(frames)} frames arrived, with the errors {errors}"


run_scenario(check_closed_event)
