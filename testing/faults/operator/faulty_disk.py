"""ext4 on a block device with a volatile write cache and injectable write errors. Needs root.

The device is a loop device whose backing file is served from memory through FUSE. The loop driver
turns each cache flush into an fsync of that file, so the server knows which sectors are durable.
"""

import ctypes
import errno
import mmap
import multiprocessing
import os
import random
import signal
import stat
import struct
import subprocess
import time

DISK_BYTES = 2 << 30
MAX_WRITE_BYTES = 128 << 10
CLONE_NEWNS = 0x20000
PR_SET_PDEATHSIG = 1
FORGET, GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH = 2, 3, 14, 15, 16, 18, 20, 25
INIT, INTERRUPT, BATCH_FORGET = 26, 36, 42
TABLE_MAGIC = struct.pack("<Q", 0x88E241B785F4CFF7)
LIBC = ctypes.CDLL(None, use_errno=True)


class FaultState(ctypes.Structure):
    """Shared with the device's process. The counters never decrease."""

    _fields_ = (
        ("is_powered_off", ctypes.c_bool),
        # A write that contains pattern starts the countdown, or fails if fails_write is set.
        ("pattern", ctypes.c_char * 32),
        ("remaining_flush_count", ctypes.c_int),
        ("fails_write", ctypes.c_bool),
        ("failing_offset", ctypes.c_long),
        ("ignores_flushes", ctypes.c_bool),
        ("failed_write_count", ctypes.c_long),
        ("dropped_bytes", ctypes.c_long),
    )


class FaultyDisk:
    def __init__(self, mount_point):
        self.mount_point = mount_point
        self.image_path = mount_point.with_suffix(".image")
        self.state = FaultState.from_buffer(mmap.mmap(-1, mmap.PAGESIZE))
        self.content = mmap.mmap(-1, DISK_BYTES)
        self.undo_records = []
        self.descriptor = os.open("/dev/fuse", os.O_RDWR)
        context = multiprocessing.get_context("fork")
        self.mounted_event = context.Event()
        context.Process(target=self.serve_requests, daemon=True).start()

    def create_file_system(self):
        self.image_path.touch()
        self.mount_point.mkdir()
        options = f"fd={self.descriptor},rootmode=100600,user_id=0,group_id=0".encode()
        if LIBC.mount(b"disk", bytes(self.image_path), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), f"cannot mount {self.image_path}")
        os.close(self.descriptor)
        self.mounted_event.set()
        features = "nodiscard,assume_storage_prezeroed=1"
        subprocess.run(["mkfs.ext4", "-q", "-b4096", "-E", features, self.image_path], check=True)
        self.mount_file_system()

    def mount_file_system(self):
        # These options give a program no ordering beyond what it requests with fsync.
        options = "loop,data=writeback,noauto_da_alloc"
        subprocess.run(["mount", "-o", options, self.image_path, self.mount_point], check=True)

    def cycle_power(self):
        """Drops the page cache and unflushed sectors. No file may be open."""
        self.state.is_powered_off = True
        subprocess.run(["umount", self.mount_point], check=True)
        with self.image_path.open("rb", buffering=0) as image:
            image.read(1)
        self.state.remaining_flush_count = 0
        self.state.pattern = b""
        self.state.is_powered_off = False
        self.mount_file_system()

    def close(self):
        subprocess.run(["umount", "--lazy", self.mount_point, self.image_path], check=False)

    def drop_unflushed_writes(self):
        probability, unit_bytes = random.choice([1, 0.5, 0.1]), random.choice([512, 4096])
        while self.undo_records:
            offset, old_data = self.undo_records.pop()
            # ext4 does not survive a torn superblock.
            step = unit_bytes if offset >= 4096 else 4096
            for start in range(0, len(old_data), step):
                if random.random() < probability:
                    part = old_data[start : start + step]
                    self.content[offset + start : offset + start + len(part)] = part
                    self.state.dropped_bytes += len(part)

    def write_sectors(self, offset, data):
        state = self.state
        if state.is_powered_off:
            raise OSError(errno.EIO, "powered off")
        has_pattern = bool(state.pattern) and state.pattern in data
        if has_pattern:
            state.pattern = b""
        if state.fails_write and (has_pattern or 0 <= state.failing_offset - offset < len(data)):
            state.fails_write = False
            state.failed_write_count += 1
            raise OSError(errno.EIO, "injected write error")
        self.undo_records.append((offset, self.content[offset : offset + len(data)]))
        self.content[offset : offset + len(data)] = data

    def flush_cache(self):
        state = self.state
        time.sleep(0.002)
        if state.remaining_flush_count and not state.pattern:
            state.remaining_flush_count -= 1
            if not state.remaining_flush_count:
                state.is_powered_off = True
        if state.is_powered_off:
            raise OSError(errno.EIO, "powered off")
        if not state.ignores_flushes:
            self.undo_records.clear()

    def handle_request(self, opcode, body):
        if self.state.is_powered_off:
            self.drop_unflushed_writes()
        if opcode == INIT:
            return struct.pack("<4I2HI40x", 7, 31, 0, 1 << 5, 16, 12, MAX_WRITE_BYTES)
        if opcode == GETATTR:
            return struct.pack("<Q8x2Q44x2I20x", 3600, 1, DISK_BYTES, stat.S_IFREG | 0o600, 1)
        if opcode == OPEN:
            return struct.pack("<QI4x", 0, 1)  # FOPEN_DIRECT_IO
        if opcode in (READ, WRITE):
            offset, size = struct.unpack_from("<QI", body, 8)
            if opcode == READ:
                return self.content[offset : offset + size]
            self.write_sectors(offset, body[40:])
            return struct.pack("<I4x", size)
        if opcode == FSYNC:
            self.flush_cache()
        elif opcode not in (RELEASE, FLUSH):
            raise OSError(errno.ENOSYS, f"unsupported opcode {opcode}")
        return b""

    def serve_requests(self):
        LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        self.mounted_event.wait()
        while True:
            try:
                request = os.read(self.descriptor, MAX_WRITE_BYTES + 4096)
            except OSError:
                return
            opcode, request_id = struct.unpack_from("<IQ", request, 4)
            if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
                continue
            try:
                code, reply = 0, self.handle_request(opcode, request[40:])
            except OSError as error:
                code, reply = -error.errno, b""
            header = struct.pack("<IiQ", 16 + len(reply), code, request_id)
            os.write(self.descriptor, header + reply)


def create_disks(mount_points):
    """Moves this single-threaded process to a private mount namespace, and mounts the disks."""
    # The servers stay outside the namespace, whose teardown would otherwise wait for them.
    disks = [FaultyDisk(mount_point) for mount_point in mount_points]
    if LIBC.unshare(CLONE_NEWNS):
        raise OSError(ctypes.get_errno(), "cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for disk in disks:
        disk.create_file_system()
    return disks
