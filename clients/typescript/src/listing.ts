import { TandemError } from "./errors.js";
import { parsePosition, type Start, StartKind } from "./position.js";
import { type RequestSender, readState, type StreamState } from "./requests.js";
import { FrameType, Reader, Writer } from "./wire.js";

const PAGE_STREAMS = 10_000;
const SNAPSHOT_TAG = 1;
const SNAPSHOT_BYTES = 16;
const [TIMES_TAG, CURSOR_NAMES_TAG, EXPIRED_TAG] = [3, 5, 7];
const PAGE_BUFFER_BYTES = 32 << 20;
export const MAX_SNAPSHOT_COUNT = 8;
const DELETES_IN_FLIGHT = 512;

export interface StreamSummary {
  name: string;
  firstOffset: number;
  nextOffset: number;
}

export interface StreamLag {
  stream: string;
  nextOffset: number;
  /** The cursor's value, or the offset at which the stream began if the cursor does not exist. */
  cursor: bigint;
  firstOffset: number;
  /** The number of records from the cursor on. Trimmed records do not count. */
  lag: bigint;
}

/** A stream's state at a snapshot's timestamp, with the offset of each requested time. */
export interface SnapshotEntry {
  stream: string;
  state: StreamState;
  branch: Uint8Array;
  timeOffsets: number[];
}

/** The states of some streams. They have only what resolves the requested bounds. */
export interface StatePage {
  timestamp: number;
  entries: SnapshotEntry[];
}

/**
 * Yields the results of LIST_STREAMS for one snapshot, with states if `bounds` is given. Leaders
 * keep a timestamp's states only briefly, so it requests the pages without waiting for the caller,
 * and holds them encoded.
 */
async function* iterateEncodedPages(
  sendRequest: RequestSender,
  prefix: string,
  bounds?: Start[],
): AsyncGenerator<Reader, void> {
  const pages: Promise<Uint8Array>[] = [];
  let next: { after: string; snapshot: Uint8Array } | undefined = {
    after: "",
    snapshot: new Uint8Array(SNAPSHOT_BYTES),
  };
  let [heldBytes, isClosed] = [0, false];
  const receivePage = (reader: Reader): Uint8Array => {
    const bytes = new Uint8Array(reader.readRemaining());
    const { snapshot, streams } = readPage(new Reader(bytes));
    const after = streams[PAGE_STREAMS - 1]?.name;
    next = after === undefined ? undefined : { after, snapshot };
    heldBytes += bytes.length;
    return bytes;
  };
  const requestNextPage = (): void => {
    if (!next || isClosed || heldBytes >= PAGE_BUFFER_BYTES) return;
    const body = new Writer().writeString(prefix).writeString(next.after);
    body.writeVarints(PAGE_STREAMS).writeTaggedField(SNAPSHOT_TAG, next.snapshot);
    if (bounds) writeStateFields(body, bounds);
    next = undefined;
    const page = sendRequest(FrameType.LIST_STREAMS, body, receivePage);
    // The caller may leave its loop before it awaits this page.
    page.then(requestNextPage, () => {});
    pages.push(page);
  };
  try {
    requestNextPage();
    for (let page = pages.shift(); page; page = pages.shift()) {
      const bytes = await page;
      heldBytes -= bytes.length;
      requestNextPage();
      yield new Reader(bytes);
    }
  } finally {
    isClosed = true;
  }
}

function readPage(reader: Reader): { snapshot: Uint8Array; streams: StreamSummary[] } {
  return {
    snapshot: reader.readRaw(SNAPSHOT_BYTES),
    streams: reader.readList(() => ({
      name: reader.readString(),
      firstOffset: reader.readVarint(),
      nextOffset: reader.readVarint(),
    })),
  };
}

/** Yields the pages of one snapshot. */
export async function* iteratePages(
  sendRequest: RequestSender,
  prefix: string,
): AsyncGenerator<StreamSummary[], void> {
  for await (const reader of iterateEncodedPages(sendRequest, prefix))
    yield readPage(reader).streams;
}

/**
 * Lists the streams whose last expiry is above `afterTimestamp`, and has ended records that the
 * cursor `cursorName` had not passed.
 */
export function listExpiredPage(
  sendRequest: RequestSender,
  prefix: string,
  after: string,
  pageSize: number,
  { cursorName, afterTimestamp }: { cursorName: string; afterTimestamp: bigint },
): Promise<{ timestamp: number; streams: StreamSummary[] }> {
  const query = new Writer().writeString(cursorName).writeInt64(afterTimestamp);
  const body = new Writer().writeString(prefix).writeString(after).writeVarints(pageSize);
  body.writeTaggedField(EXPIRED_TAG, query.getBytes());
  return sendRequest(FrameType.LIST_STREAMS, body, (reader) => {
    const { snapshot, streams } = readPage(reader);
    return { timestamp: new Reader(snapshot).readTimestamp(), streams };
  });
}

/** Yields one snapshot of the states of the streams with `prefix`. */
export async function* iteratePrefixStates(
  sendRequest: RequestSender,
  prefix: string,
  bounds: Start[],
): AsyncGenerator<StatePage, void> {
  for await (const reader of iterateEncodedPages(sendRequest, prefix, bounds)) {
    const names = readPage(reader).streams.map(({ name }) => name);
    yield readStates(reader, names, bounds);
  }
}

/** Yields one snapshot of the states of `streams`. */
export async function* iterateNamedStates(
  sendRequest: RequestSender,
  streams: string[],
  bounds: Start[],
): AsyncGenerator<StatePage, void> {
  if (streams.length === 0) return;
  const body = new Writer().writeByte(1).writeVarints(streams.length);
  for (const stream of streams) body.writeString(stream);
  writeStateFields(body, bounds);
  yield await sendRequest(FrameType.STAT, body, (reader) => readStates(reader, streams, bounds));
}

function listTimes(bounds: Start[]): number[] {
  return bounds.filter(({ kind }) => kind === StartKind.TIME).map(({ value }) => value);
}

function writeStateFields(body: Writer, bounds: Start[]): void {
  const times = listTimes(bounds);
  if (times.length > 0)
    body.writeTaggedField(TIMES_TAG, new Writer().writeVarints(times.length, ...times).getBytes());
  const cursorNames = bounds.flatMap(({ cursor }) => cursor ?? []);
  const encodedNames = new Writer().writeVarints(cursorNames.length);
  for (const name of cursorNames) encodedNames.writeString(name);
  body.writeTaggedField(CURSOR_NAMES_TAG, encodedNames.getBytes());
}

function readStates(reader: Reader, streams: string[], bounds: Start[]): StatePage {
  const [timestamp, stateCount] = [reader.readTimestamp(), reader.readVarint()];
  if (stateCount !== streams.length) {
    const message = `STAT has ${stateCount} states for ${streams.length} streams`;
    throw new TandemError("MALFORMED_FRAME", message);
  }
  const [times, noBranch] = [listTimes(bounds), new Uint8Array()];
  const entries = streams.map(
    (stream): SnapshotEntry => ({
      stream,
      state: readState(reader),
      branch: noBranch,
      timeOffsets: [],
    }),
  );
  for (const entry of entries) entry.branch = reader.readBytes();
  for (const entry of entries) entry.timeOffsets = times.map(() => reader.readVarint());
  return { timestamp, entries };
}

/** Returns the offset of `start`, which must not be a time, in a stream with `state`. */
export function resolveStart(state: StreamState, start: Start): number {
  if (start.kind === StartKind.OFFSET) return start.value;
  if (start.kind === StartKind.EARLIEST) return state.firstOffset;
  if (start.kind === StartKind.CURSOR) return Number(getCursor(state, start));
  return Math.max(state.firstOffset, state.nextOffset - start.value);
}

function getCursor(state: StreamState, { cursor = "" }: Start): bigint {
  return state.cursors.get(cursor) ?? BigInt(state.startOffset);
}

export async function listLags(
  sendRequest: RequestSender,
  prefix: string,
  cursorName: string,
  limit: number,
): Promise<StreamLag[]> {
  const start = parsePosition(`cursor:${cursorName}`);
  for (let snapshotCount = 1; ; snapshotCount++) {
    try {
      return await collectLags(iteratePrefixStates(sendRequest, prefix, [start]), start, limit);
    } catch (error) {
      const isExpired = error instanceof TandemError && error.code === "SNAPSHOT_EXPIRED";
      if (!isExpired || snapshotCount === MAX_SNAPSHOT_COUNT) throw error;
    }
  }
}

async function collectLags(
  pages: AsyncIterable<StatePage>,
  start: Start,
  limit: number,
): Promise<StreamLag[]> {
  const lags: StreamLag[] = [];
  // The sort is stable, so equal lags stay in the listing's order.
  const retainLargest = () =>
    lags.sort((left, right) => Number(right.lag - left.lag)).splice(limit);
  for await (const { entries } of pages) {
    for (const { stream, state } of entries) {
      const [{ firstOffset, nextOffset }, cursor] = [state, getCursor(state, start)];
      const lag = BigInt(nextOffset) - (cursor > firstOffset ? cursor : BigInt(firstOffset));
      lags.push({ stream, nextOffset, cursor, firstOffset, lag });
    }
    if (lags.length > 2 * limit) retainLargest();
  }
  retainLargest();
  return lags;
}

/** Returns the number of deleted streams. After an error it starts no further delete. */
export async function deleteStreams(
  pages: AsyncIterable<StreamSummary[]>,
  deleteStream: (stream: StreamSummary) => Promise<unknown>,
): Promise<number> {
  let deletedCount = 0;
  for await (const page of pages) {
    const errors: unknown[] = [];
    const summaries = page.values();
    const runWorker = async () => {
      for (const summary of summaries) {
        if (errors.length > 0) return;
        try {
          await deleteStream(summary);
          deletedCount++;
        } catch (error) {
          // The stream has expired since the listing.
          const isExpired = error instanceof TandemError && error.code === "STREAM_NOT_FOUND";
          if (!isExpired) errors.push(error);
        }
      }
    };
    await Promise.all(Array.from({ length: DELETES_IN_FLIGHT }, runWorker));
    if (errors.length > 0) throw errors[0];
  }
  return deletedCount;
}
