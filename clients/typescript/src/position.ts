import { checkName, checkRange } from "./limits.js";
import { Reader, Writer } from "./wire.js";

/**
 * An offset, a date, a record's `nextPosition`, "earliest", "tail", "last:N", "cursor:NAME", or
 * "time:" with a time such as 2027-01-08T10:00:00Z, -10m or a record's timestamp.
 */
export type Position = number | string | Date;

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

const HEXADECIMAL_BYTES = Array.from({ length: 256 }, (_, byte) =>
  byte.toString(16).padStart(2, "0"),
);
const UNIT_MS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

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
  let digits = "";
  for (const byte of encodeHistory(history)) digits += HEXADECIMAL_BYTES[byte];
  return `${offset}@${digits}`;
}

export function parsePosition(position: Position): Start {
  if (typeof position === "number")
    return { kind: StartKind.OFFSET, value: checkRange("position", position, 0) };
  if (position instanceof Date) return createTimeStart(1000 * position.getTime());
  if (position.startsWith("time:"))
    return createTimeStart(parseTime(position.slice("time:".length)));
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
    /^(last:)?(\d+)(?:@((?:[0-9a-fA-F]{2})+))?$/.exec(position) ?? [];
  if (digits === undefined || (label && history)) {
    throw new RangeError(
      `position is "${position}"; expected OFFSET, OFFSET@HISTORY, earliest, tail, last:N, cursor:NAME or time:TIME`,
    );
  }
  const value = checkRange("position", Number(digits), 0);
  if (label) return { kind: StartKind.LAST, value };
  return { kind: StartKind.OFFSET, value, history: history ? parseHistory(history) : undefined };
}

function createTimeStart(micros: number): Start {
  // A number holds microseconds exactly until the year 2255, and no record has a later time.
  const value = Math.min(Math.max(0, micros), Number.MAX_SAFE_INTEGER - 1);
  return { kind: StartKind.TIME, value: checkRange("time in microseconds", value, 0) };
}

/** Returns microseconds since 1970. */
function parseTime(text: string): number {
  // Fewer digits would be a year, or seconds or milliseconds since 1970.
  if (/^(0|\d{16,18})$/.test(text)) return Number(text);
  const [, count, unit] = /^-(\d{1,9})(ms|s|m|h|d)$/.exec(text) ?? [];
  if (unit) return 1000 * (Date.now() - Number(count) * UNIT_MS[unit as keyof typeof UNIT_MS]);
  const [, date, time, seconds = "", fraction = "", zone] =
    /^(\d{4}-\d\d-\d\d)(T\d\d:\d\d)(?:(:\d\d)(?:\.(\d{1,9}))?)?(Z|[+-]\d\d:\d\d)$/.exec(text) ?? [];
  const millis = Date.parse(`${date}${time}${seconds}${zone}`);
  // Date.parse accepts day 31 in every month.
  if (!date || Number.isNaN(millis) || !new Date(date).toISOString().startsWith(date)) {
    throw new RangeError(
      `time "${text}" is not like 2027-01-08T10:00:00Z, -10m (with ms, s, m, h or d), or a record's timestamp in microseconds`,
    );
  }
  return 1000 * millis + Number(fraction.padEnd(6, "0").slice(0, 6));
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
