/** Assigns a group's inboxes to its hosts, as docs/internals/consumer-groups.md defines. */
import { encodeUtf8 } from "../wire.js";

const SLOT_COUNT = 4096;

/** Browsers have no CRC-32, and Node.js has it only from 20.15. */
export function getSlot(stream: string): number {
  let crc = -1;
  for (const byte of encodeUtf8(stream)) {
    crc ^= byte;
    for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0xedb88320 : 0);
  }
  return (~crc >>> 0) % SLOT_COUNT;
}

export function computeScore(hostId: number, slot: number): number {
  let value = ((hostId % 2 ** 32) + Math.imul(slot, 0x9e3779b9)) | 0;
  value = Math.imul(value ^ (value >>> 16), 0x85ebca6b);
  value = Math.imul(value ^ (value >>> 13), 0xc2b2ae35);
  return (value ^ (value >>> 16)) >>> 0;
}

export function listAssignedSlots(hostId: number, activeIds: number[]): number[] {
  if (!activeIds.includes(hostId)) return [];
  return Array.from({ length: SLOT_COUNT }, (_, slot) => slot).filter((slot) => {
    const score = computeScore(hostId, slot);
    return activeIds.every(
      (otherId) => (computeScore(otherId, slot) - score || otherId - hostId) <= 0,
    );
  });
}
