import { checkName, checkRange } from "./limits.js";
import { Reader, Writer } from "./wire.js";

/** An offset, a record's `nextPosition`, "earliest", "tail", "last:N", "cursor:NAME" or "time:MICROSECONDS". */
export type Position = number | string;

export const StartKind = { OFFSET: 0, EARLIEST: 1, TAIL: 2, LAST: 3, CURSOR: 4, TIME: 5 } as const;

/** Identifies the record before an offset. */
export interface Stamp {
  timestamp: number;
  ordinal: number;
  checksum: number;
}

export const UNKNOWN_STAMP: Stamp = { timestamp: -1, ordinal: 0, checksum: 0 };

export interface History {
  clusterId: bigint;
  branch: Uint8Array;
  endOffset: number;
  stamp: Stamp;
}

export interface Start {
  kind: number;
  value: number;
  cursor?: string;
  history?: History;
}

/** The histories of release 0.2.0 have a cluster id, and then only the end of a branch. */
const UNSTAMPED_HISTORY_BYTES = [9, 17];

export function readStamp(reader: Reader): Stamp {
  return {
    timestamp: reader.readTimestamp(),
    ordinal: reader.readVarint(),
    checksum: reader.readUint32(),
  };
}

export function readHistory(reader: Reader): History {
  return {
    clusterId: reader.readInt64(),
    branch: reader.readBytes(),
    endOffset: reader.readVarint(),
    stamp: readStamp(reader),
  };
}

export function encodeHistory({ clusterId, branch, endOffset, stamp }: History): Uint8Array {
  return new Writer()
    .writeInt64(clusterId)
    .writeBytes(branch)
    .writeVarints(endOffset)
    .writeInt64(stamp.timestamp)
    .writeVarints(stamp.ordinal)
    .writeUint32(stamp.checksum)
    .getBytes();
}

export function formatPosition(offset: number, history: History): string {
  const digits = Array.from(encodeHistory(history), (byte) => byte.toString(16).padStart(2, "0"));
  return `${offset}@${digits.join("")}`;
}

export function parsePosition(position: Position): Start {
  if (typeof position === "number")
    return { kind: StartKind.OFFSET, value: checkRange("position", position, 0) };
  if (position === "earliest") return { kind: StartKind.EARLIEST, value: 0 };
  if (position === "tail") return { kind: StartKind.TAIL, value: 0 };
  if (position.startsWith("cursor:")) {
    return {
      kind: StartKind.CURSOR,
      value: 0,
      cursor: checkName("cursor name", position.slice("cursor:".length)),
    };
  }
  const [, label, digits, history] =
    /^(last:|time:)?(\d+)(?:@((?:[0-9a-fA-F]{2})+))?$/.exec(position) ?? [];
  if (digits === undefined || (label && history)) {
    throw new RangeError(
      `position is "${position}"; expected OFFSET, OFFSET@HISTORY, earliest, tail, last:N, cursor:NAME or time:MICROSECONDS`,
    );
  }
  const value = checkRange("position", Number(digits), 0);
  if (label) return { kind: label === "last:" ? StartKind.LAST : StartKind.TIME, value };
  return { kind: StartKind.OFFSET, value, history: history ? parseHistory(history) : undefined };
}

function parseHistory(text: string): History {
  const reader = new Reader(
    Uint8Array.from(text.match(/../g) ?? [], (digits) => Number.parseInt(digits, 16)),
  );
  if (UNSTAMPED_HISTORY_BYTES.includes(reader.bytes.length)) {
    return {
      clusterId: reader.readInt64(),
      branch: Uint8Array.of(0, ...reader.bytes.subarray(8)),
      endOffset: 0,
      stamp: UNKNOWN_STAMP,
    };
  }
  const message = `history is "${text}"; expected all the hexadecimal digits that a follow reported`;
  let history: History;
  try {
    history = readHistory(reader);
  } catch (cause) {
    throw new RangeError(message, { cause });
  }
  const { timestamp, ordinal } = history.stamp;
  if (reader.hasRemaining() || timestamp < -1 || ordinal >= 2 ** 31) throw new RangeError(message);
  return history;
}
