"""Reads what was logged outside the recorder, in Unix time, into a History."""

from pathlib import Path

from .history import ConnectionSample, Fault, History


def read_fault_log(path: Path, history: History) -> None:
    """Lines are `TIME start NAME [ADDRESS...]` and `TIME end NAME`."""
    open_faults: dict[str, tuple[float, list[str]]] = {}
    for line in path.read_text().splitlines():
        unix_time, action, name, *addresses = line.split()
        time = float(unix_time) - history.unix_offset_seconds
        if action == "start" and name not in open_faults:
            open_faults[name] = (time, addresses)
        elif action == "end" and name in open_faults:
            start_time, addresses = open_faults.pop(name)
            history.faults.append(Fault(name, start_time, time, addresses))
        else:
            raise ValueError(f"{path}: unexpected line {line!r}")
    if open_faults:
        raise ValueError(f"{path}: the faults {list(open_faults)} have no end")


def read_connection_log(path: Path, history: History) -> None:
    """Lines are `TIME OWNER INODE...`, as `sockets.py` prints them."""
    # A power loss can cut the last line short.
    for line in path.read_text().split("\n")[:-1]:
        unix_time, owner, *inodes = line.split()
        time = float(unix_time) - history.unix_offset_seconds
        history.connection_samples.append(ConnectionSample(time, owner, list(map(int, inodes))))
