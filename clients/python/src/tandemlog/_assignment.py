"""Assigns a consumer group's inboxes to its hosts, as docs/internals/consumer-groups.md defines."""

import zlib
from collections.abc import Collection

SLOT_COUNT = 4096
_MASK = 0xFFFFFFFF


def get_slot(stream: str) -> int:
    return zlib.crc32(stream.encode()) % SLOT_COUNT


def compute_score(host_id: int, slot: int) -> int:
    value = (host_id + slot * 0x9E3779B9) & _MASK
    value = (value ^ value >> 16) * 0x85EBCA6B & _MASK
    value = (value ^ value >> 13) * 0xC2B2AE35 & _MASK
    return value ^ value >> 16


def list_assigned_slots(host_id: int, active_ids: Collection[int]) -> frozenset[int]:
    def is_assigned(slot: int) -> bool:
        own_rank = (compute_score(host_id, slot), host_id)
        return all((compute_score(other, slot), other) <= own_rank for other in active_ids)

    return frozenset(filter(is_assigned, range(SLOT_COUNT) if host_id in active_ids else ()))
